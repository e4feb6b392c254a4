# A continued restore that was resumed from a copy published checkpoints that restored nowhere

Found by a model that tested the recovery tools.

## Symptom
`restore --continue-backup` was interrupted, its bucket was damaged, and the command was repeated on the second copy. It exited 0 and the task
looked healthy, but neither storage could restore its checkpoint.

## Cause
A copy has the same incarnation, so the command resumed. It proved and pinned the base in the copy, but registered the child with the stored
URL of the damaged bucket.

## Fix
Until all data is loaded, a restore with a stored child resumes only with that child's storage and keyset, with or without the option. The
refusal advises `--abort`. Replacing the stored child was rejected: the first command may still run and pin the old one, and a crash would
leave the new one without a checkpoint.

## Cost
A switch to the copy loads everything again.

## Test
`RestoreCommitIT.continuedRestoreResumesOnlyFromTheStorageOfItsChild`.
