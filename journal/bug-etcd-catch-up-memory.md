# Catching up on large values inflated the memory of the source etcd

Found by a model that tested the etcd backup. After 400 values of 1 MB were written while the backup was down, its start raised the peak memory of
etcd by 2,553 MB. One `etcdctl watch` of that backlog added 522 MB.

**Cause.** The reader, and `Fingerprints.readFingerprint` in both the sidecar and the owner, each watched from the old revision. etcd built up to
1,000 revisions for each watch, first whole and then in fragments.

**Fix.** The fingerprint of a revision from before the connection [asks for fragments at once](bug-etcd-fixed-timeouts.md), and takes only the first.
One run of the same case then added 1,332 MB.

**Remaining.** The reader still tries one whole response, and etcd loads up to 1,000 revisions for each watch.

**Test.** None. It needs several gigabytes and a measurement of the etcd process.
