# A hung follower put a rollback's commit minutes into the future

Found by a model that tested the recovery tools.

## Symptom
With `fsync` hung on one follower, a rollback of 8 MB kept its ranges read-only for 152 s. The writes were applied at once, but their commit
timestamp lay 115 s ahead, and the follower's recovery changed nothing.

## Cause
The command estimates the time to apply a chunk from the time to stage a batch. Staging waits up to 2 s for a lagging follower, and applying
does not.

## Fix
The leader reports that wait in its answer, and the command subtracts it. A fixed limit was rejected, because a large rollback needs a long
lead. The field is not replicated, and a leader of 0.5.0 reports zero.

## What remains
Staging itself still waits 2 s for each batch of 512 KiB while a follower hangs. That ends with the fault, and `--abort` works meanwhile.

## Test
`RollbackStagingTest`.
