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

## Cost and limit
One read of the registry. A task that ends after the check and before its checkpoint reaches `undo_ts` still loses that time.

## Test
`RollbackResumptionIT.resumptionAbortsARollbackThatCouldNoLongerBeUndone`.
