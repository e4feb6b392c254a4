# A restore that was resumed after a forced removal reported data that the target had lost

Found by a model that tested the operator's procedures. One node was down during a restore, and the other two were lost before its commit. After
`node remove --force`, the repeated command exited 0 with the full checksum, and the target had none of the 2,000 keys.

## Cause

The checksum and the loaded ranges come from the metadata. An override that may lose writes failed the tasks, but told no restore or rollback.

## Fix

Such an override now raises a count in `/documents/write-losses`, before its group continues. The document lists the operations that began to
write after the last loss.

- A restore that is still loading forgets its progress, and loads everything again.
- One that had decided to commit is finished, starts no task, and exits 1 with the checksum to compare.
- A rollback is aborted if that is still possible, and otherwise ends with status 1, to be run again.

The first version missed `--abort`, which finishes a commit that has begun. A model that tested it got status 0 and half of a rollback.

## Rejected

- Asking the groups whether they know the restore. A survivor can have the fence and only half of the files.
- Erasing a restore that had decided to commit. Other groups may already serve it, and its backup may be gone.
- A field in the restore's own record, which 0.5.0 would refuse.

## Cost

One read of the metadata each second while a restore loads. The failure is also reported if the survivor had everything. A restore that a 0.5.0
command began after an override counts as affected. An override by a node of 0.5.0, or a loss that no group notices, is not recorded.

## Test

`RestoreCommitIT.failsAfterACommitIfAGroupMayHaveLostLoadedData` and `loadsAgainWhatAGroupMayHaveLost`,
`RollbackResumptionIT.failsIfAGroupMayHaveLostItsWrites` and `abortThatFinishesTheRollbackFailsIfAGroupMayHaveLostItsWrites`, and `LostReplicasIT` for the record.
