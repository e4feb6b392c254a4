# `backup repair` replaced the intact window of a copy

Found by a model that tested the operator's tools. After a killed round of `backup copy`, verification passed, but the repair called the window `outdated`. With `--yes` it
undid the copy's truncation. No data was lost.

**Cause.** In an original backup, a snapshot or log after the compacted time proves that a later window has existed. A copy stores those objects before its window.

**Fix.** A copy's window is outdated only if an object that it needs is also gone.

**Rejected.** Ignoring the directories that end after the copy's checkpoint. The source also compacts times that the copy has already published.

**Cost.** In that state the repair reads the manifests, and the footers of the uncompacted segments.

**Tests.** `BackupCopierTest.killAfterAnyWriteLeavesAnExactCopyThatARerunCompletes` and `repairReplacesARevertedWindowOfACopy`.
