# A rollback of etcd is missed if the last revision repeats

**Open.** Found by a model that reviewed the detection of a restored etcd.

**How it shows.** All members' disks are rolled back, or one snapshot is restored a second time. Before the backup reconnects, etcd reaches the last
mapped revision again, with identical events. The task continues, and later restores mix the two histories.

**Cause.** The cluster ID, the Raft offset and the fingerprint of one revision are all the same in both histories.

**Considered.** The histories can differ at any earlier revision, so only a hash of the whole state is exact.
[`HashKV`, a key count and a window of revisions](other-stores.md) each miss some forks, and would only hide this test. The Raft term repeats too.
Failing the task whenever no connection has survived would fail it at each reboot.

**Left to try.** After each new connection, compare a scan of etcd at the cursor's revision with the backup's checksum at that time. That is exact, but
reads all of etcd and of the backup before the first flush, and the sidecar would need the restore's code and memory.

**Test.** `EtcdSourceTest.knownIssueDetectsSecondRestoreOfOneSnapshot`.
