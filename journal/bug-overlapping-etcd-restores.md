# Two restores into one etcd both succeeded

Found by a model that tested the etcd adapter.

## Symptom
A restore found the target empty and read its backup. A second one began and finished meanwhile. The first then overwrote it, and both exited 0.

## Cause
The progress key, which excludes other restores, was created after the check, and its absence meant both "untouched" and "finished". Writes
required only that some progress key exist.

## Fix
The restore creates its record as unchecked, checks the ranges again, and marks it checked before the first row. Creating a plain record and
checking afterward is not enough: after a crash between the two, the next run would take the record for a resumption and skip the check. The
unchecked record has a unique ID, so that a slow command cannot mark another's. No row is written under it, so any restore may replace it.

etcd's writes compare the key's creation revision, because its value changes with the progress.

## What remains
A value within about 50 bytes of etcd's request limit leaves no space for a comparison. The comparison is made directly before that put.

## Cost
One more scan, one more write, and one read for each write of the record.

## Tests
`BatchRestoreTest`, `EtcdContractTest.writesNoRowUnderTheProgressKeyOfALaterRestore`.
