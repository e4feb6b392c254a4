# Catching up on large values inflates the memory of the source etcd

**Open.** Found by a model that tested the etcd backup.

**How it shows.** After 400 values of 1 MB were written while the backup was down, its start raised the peak memory of etcd by 2,553 MB. One
`etcdctl watch` of that backlog added 522 MB.

**Cause.** By reading: the reader, and `Fingerprints.readFingerprint` in both the sidecar and the owner, each watch from the old revision.
etcd builds up to 1,000 revisions for each watch, first whole and then in fragments.

**Left to try.** Take the fingerprint from the reader's own watch, and request fragments at once after a long outage.

**Test.** None. It needs several gigabytes and a measurement of the etcd process.
