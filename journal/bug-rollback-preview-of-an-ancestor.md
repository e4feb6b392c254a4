# A rollback to a parent's time showed no split transactions, and no audit entry

Found by a model that tested the recovery tools.

## Symptom
On a continued cluster, the preview of a rollback to a time of the parent counted 0 partly undone transactions, and the rollback split 20.
Afterward `backup audit` showed no `undo_ts`.

## Cause
Both used the incarnation that was read. The cluster's later writes are in the live incarnation, which is also the one that `backup audit` lists.

## Fix
`LiveHistory` counts over the live task's chain, from the target time to its checkpoint. The count is unknown for a copy, an `--as-of` view, an
incarnation that the live one does not continue, and a history with a gap. Listing the chain's periods does not detect these by itself. The
audit entries also go to the live incarnation, if the command's storage has it.

## Cost
`crossing_transaction_count` can be null.

## Tests
`LiveHistoryTest`, `RollbackResumptionIT.rollbackToAnEarlierIncarnationHasNoCountAndIsAuditedInTheLiveOne`.
