# A copy that had lost its window asked for a repair that did nothing

Found by a model that tested the operator's tools. `backup copy` exited 3 and asked for `backup repair`, which found no defect.

**Cause.** A backup that was never compacted needs no `window`, so the repair accepted its absence. A copy always has one, and needs it to continue.

**Fix.** The repair rebuilds a missing window if the backup is marked as a copy.

**Cost.** One request in `backup repair`.

**Test.** `BackupCopierTest.uncompactedCopyContinuesAfterARepairOfItsLostWindow`.
