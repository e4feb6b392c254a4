# A removed task returns from a stale node's copy

**Open.** Found by a model that retested the recovery of lost tasks.

**How it shows.** While a node is down, a task is removed, its files are deleted, and its name is used again. The metadata then goes back to
an old disk, and the node returns. After the next `task remove`, the old incarnation is `running`, and `task start` fails with "already
exists".

**Cause.** `TaskRecordCopy` keeps a lost incarnation waiting for its name unless its checkpoint is `REMOVED`. A missing checkpoint is no
evidence, because the mount may be wrong.

**Left to try.** List waiting incarnations in `task list`, and let `task remove --incarnation ID --force` record the end of one.

**Test.** `TaskRecordCopyTest.knownIssueRemovedTaskWithoutFilesReturnsOnceItsNameIsFree`.
