# Leaders did not apply a decided rollback whose command had died

Found by a model that tested the guards of the recovery tools.

## Symptom
The command was killed while it wrote the audit entry "committing". The old values stayed, and `--abort` was refused.

## Cause
There were two decisions. The metadata's forbade an abort, but leaders act only on a prepared group, and a write to storage lay between the two.

## Fix
Preparing the lowest group is the only decision. The command announces the commit after it, and `--abort` succeeds until then. Moving the audit
entry alone would have left a shorter interval with the same state.

## Cost
One more Raft command. If the command is killed just after that, `undo_ts` reaches the audit log only when it is resumed.

## Tests
`RollbackResumptionIT.leadersApplyTheWritesOnceTheCommandHasAnnouncedTheCommit`, `ClusterRollbackTargetTest.abortDropsARollbackWhoseCommitHasReachedNoGroup`.
