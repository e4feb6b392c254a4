# A resumed rollback committed without a task

Found by a model that tested the recovery tools.

## Symptom
A rollback was killed, its task was removed, and the command was repeated. It deleted 20,000 keys, and its `undo_ts` was not restorable.

## Cause
The task was checked only when the rollback was registered.

## Fix
The check is repeated directly before the first group is prepared, and the rollback aborts if it fails. Checking before the metadata records
`committing` would miss a command that died just after that. The task must have started by `undo_ts`, because a replacement task that started
later cannot restore that time.

That was not enough. A live task proves nothing about what it has stored: it can be paused or stalled, and end before its checkpoint reaches
`undo_ts`. The writes since its last publish were then overwritten and in no backup. So the command now waits for that checkpoint before it
decides to commit. It also waits once before it fences, so that a stalled backup refuses the rollback while the ranges are still writable.
All tasks of the ranges are awaited together, so that starting a second task is a way around one that is stalled for good.

## Cost
One read of the registry, and two waits for a requested flush, one of them while the ranges are read-only. A rollback now needs a coordinator
and a running task.

## Test
`RollbackResumptionIT.resumptionAbortsARollbackThatCouldNoLongerBeUndone`, `commitsOnlyOnceTheReplacedStateIsInTheBackup` and `refusesWhileTheTaskIsPaused`.
