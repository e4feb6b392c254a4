# `--to latest` finished a restore or rollback to another time

Found by models that tested the recovery tools and the etcd adapter. The cases of a second storage and of a vanished record came from a
model that read the code for the same mistake.

## Symptom
A `rollback --to T --yes` was killed, and the operator ran it with `--to latest`. It exited 0 after rolling back to T, which deleted 5,000 of
5,001 keys. `restore --add-prefix` and `restore --target` did the same. A plain `restore --to latest` that began on a lagging copy or an
`--as-of` view kept that old time on the current bucket.

## Cause
The three commands had three rules for "the same request". Two let a keyword match any time, and the third ignored the storage. A resuming
command also looked its record up twice, and began a new rollback if another command had ended the first one in between. That deleted the
writes since.

## Fix
`PinnedTime` is the one rule: the same timestamp, or the same keyword in the same storage. Any other request is resolved in the backup, and
resumes only if it gives the same incarnation and time. A command whose record has vanished fails, unless it aborted that record itself, as
`latest-provable` does after damage.

Two simpler designs fail. Comparing only the resolved time makes `latest` of a live task impossible to resume. Always storing the new
fields breaks older readers: 0.5.0 refuses an unknown field in the rollback document, and etcd's record is replaced by comparing its text,
so even a `null` would block every stored restore. The fields are omitted when absent, and a rollback has them only under protocol version 3.

## Cost
A rollback or etcd restore that 0.5.0 began with a keyword resumes only with its timestamp, which the refusal prints. `EtcdBackupIT` resumed
an exact time with `latest`, and now repeats the time.

## Tests
`RollbackResumptionIT`, `BatchRestoreTest`, `UnfinishedRestoreTest.keywordMeansAnotherTimeInAnotherStorage`, `PendingRollbackTest`.
