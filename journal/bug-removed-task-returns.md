# A removed task returned from a stale node's copy

Found by a model that retested the recovery of lost tasks.

**How it showed.** While a node was down, a task was removed, its files were deleted, and its name was used again. The metadata then went
back to an old disk, and the node returned. The old incarnation held history, no command showed it, and none could remove it. After the next
`task remove` it was `running`, and `task start` failed with "already exists".

**Cause.** `TaskRecordCopy` kept a lost incarnation waiting for its name unless its checkpoint was `REMOVED`, and only that node knew.

**Fix.** The node records it in `/waiting-tasks`. `task list` shows it, and `task remove --incarnation` registers it as an unfinished
removal, which needs no name and then takes the ordinary path. A waiting task returns only if its checkpoint is readable and not removed.
A missing checkpoint does not end it, because the mount may be wrong.

A model that tested the fix showed that the waiting incarnation can also be the only good one, so the advice in `task list` names both removals.

**What remains.** If its name is free when the node returns, such a task is registered at once. It is visible and stalled, and
`task remove --force` ends it.

**Cost and test.** `task list` makes one more request to the metadata servers. `TaskRecordCopyTest` has both outcomes.
