# A task that starts during `restore --continue-backup` could block it

The journal of release 0.5.0 said that a task which takes the last entry of the registry blocks the child's registration, when `--abort` is no longer possible.
A model that reviewed the journal listed it as a bug.

That cannot happen. The restore's reservation counts toward both limits, and the child's registration does not count it again.
`ContinuationCapacityTest.childTakesTheEntryOfItsRestoreInAFullRegistry` passes without a change.

What remained was the name. If someone started a task with the child's name on other ranges during the load, the restore failed with "already exists" until that task was removed.
The reservation now holds the name in `child_name`, and the registry refuses it to a task or another restore. Release 0.5.0 cannot read that field, so it is written only under protocol version 3, and only while the restore is active.
A task that a node recovers after a loss of metadata can still take the name. `ContinuationCapacityTest.reservationHoldsTheNameOfItsChildUntilItEnds` shows the fix.
`RestoreCommitIT.continuedRestoreChecksAndHoldsTheNameOfItsChild` shows that a real restore holds and checks the name.
