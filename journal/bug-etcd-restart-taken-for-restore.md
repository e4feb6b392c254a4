# A restart of etcd was taken for a restore

Found by a model that tested the etcd adapter. The last transaction put a key and deleted an open-ended range that contained it.
After a compaction at that revision and a restart, the task failed.

## Cause

The fingerprint from a watch hashed every put. The one from a compacted revision can hash only the puts that survived it.

## Fix

A fingerprint also has the hash of the surviving puts, if that differs. It is compared when one side was read after a compaction.

## Rejected and remaining

Changing what `put_hash` covers would make a stored fingerprint of such a revision fail its task at the upgrade.

## Cost

One optional field in the timeline, which 0.5.0 ignores.

## Test

`EtcdSourceTest.continuesAfterCompactionAtRevisionThatDeletesItsOwnPut`.
