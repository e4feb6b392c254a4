# Just after an upgrade, the owner accepted an edited parent

A model that tested an [earlier fix](bug-unauthenticated-parent-link.md) killed an encrypted `restore --continue-backup` of release 0.5.0 in its last phase, upgraded the
cluster, lowered `parent.restored_ts` without a key, and resumed the restore. The child published, and `export` exited 0 without a payment.

## Cause

The owner accepted a link that `keys` does not authenticate below protocol version 3, for the sake of restores of 0.5.0. It read that version from a cache whose watch
started with the first use, so the first use returned the version of the connection time. Everywhere else a stale version only withholds a feature. Here it skipped a check.

## Fix

A fresh read was the first idea. Another tester had shown where that leads: the honest child of such a restore never publishes, and its restore cannot be aborted.
It also leaves the edit possible during the upgrade.

The check no longer depends on the version. The task registry keeps the restore's reservation, with its source and time, until the child first publishes, and someone who can
write to the bucket cannot change it. The owner accepts a link that either `keys` or that reservation confirms, and always names it in the encrypted manifest.
If the metadata loses the reservation of a restore of 0.5.0 in that interval, the task stalls and says to start a new one.

The first version of this fix had a hole, which a model that tested it found. The reservation lacks `has_all_ranges`, so an edit of that flag passed, and `export --to latest` chose a child of some
ranges in place of its parent. The owner now compares the ranges with the parent's encrypted manifest. Readers had never compared the flag with the child's manifest, and now do.

A server also starts to watch the version when it connects.

`BaseSnapshotDriverTest`, `KeyRecordTest.baseManifestNamesOnlyAParentThatTheRestoreHasAuthenticated` and `MetadataClientTest.serverWatchesTheVersionBeforeItsFirstUse` show it.
