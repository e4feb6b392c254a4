# A restore into the live etcd made those times unrestorable

Found by a model that tested the etcd adapter.

## Symptom
A prefix was restored into the source while its task ran. A later restore of any time during that one passed `--dry-run`, failed in the middle
of its writes, and left its own progress key.

## Cause
The task backs up `/tidemark/unfinished-restore` like any key, and the target refused to write a row over its own record.

## Fix
`BatchTarget.getReservedRanges` names the key. A restore omits it, also from its checksum and in a dry run, and warns. Excluding the key at the
source would not help the backups that already have it.

## Cost
For such a time, the restore's checksum lacks one key that `export` shows.

## Test
`BatchRestoreTest.omitsAProgressRecordThatTheSourceHeld`.
