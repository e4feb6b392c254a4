# A delayed request recreated the progress key after a restore

Found by a model that tested the etcd adapter.

## Symptom
The link to one member stalled while the restore created its progress key. The restore finished through another member, and the link then
delivered the request. The key stayed in the finished target, and repeating the command, as the key suggests, overwrote later writes.

## Cause
The creation required only that the key be absent, which also holds after the restore.

## Fix
The creation names a lease. The key is then detached from it and the lease is revoked, so etcd refuses a late copy. The first idea was that an
unchecked record is enough, since it skips no check. That prevents the overwrite, but leaves a key that calls a finished restore unfinished.

## Cost
Three more writes for each restore.

## Test
`EtcdTargetTest.delayedCreationOfTheProgressKeyFailsAfterTheRestore`.
