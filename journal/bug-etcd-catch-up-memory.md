# Catching up on large values inflates the memory of the source etcd

**Open.** Found by a model that tested the etcd backup. After 400 values of 1 MB were written while the backup was down, its start raised the peak memory of
etcd by 2,553 MB. One `etcdctl watch` of that backlog added 522 MB.

**Cause.** The reader, and `Fingerprints.readFingerprint` in both the sidecar and the owner, each watched from the old revision. etcd built up to
1,000 revisions for each watch, first whole and then in fragments.

**Failed attempt.** With fragments at once for the fingerprint of an old revision, the case added 1,332 MB. That was [undone](bug-etcd-fixed-timeouts.md),
because it stalled a backlog of small events.

**Rejected.** Leaving a long backlog to the sidecar's [comparison of the state](bug-etcd-repeated-restore.md). The timeline would then continue across a restore
of etcd above the last revision read, and give the new writes earlier times.

**Left to try.** Take the fingerprint from the reader's own watch.

**The catch-up ends.** After an outage of 201,000 revisions of 1 KB, the load went on for another 30 s, and the checkpoint did not move. It reached all 239,909 revisions
13 s after the load had ended, and the export was exact. That was one run on four shared cores.

**Test.** `EtcdConnectionTest.knownIssueCatchUpMakesEtcdSendTheBacklogOnce` counts the bytes that etcd builds for one process.
