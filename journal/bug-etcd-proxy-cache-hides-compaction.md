# Behind etcd's gRPC proxy, a compaction dropped a delete from the backup

Found by a model that tested the etcd adapter. Release 0.5.0 has it too.

**How it showed.** etcd compacted at a revision with a delete, between the reader's check and its watch. The task stayed healthy, and an export had the deleted key.
After a safe compaction at the last revision, a restart or failover of the sidecar also failed or stalled the task.

**Cause.** The proxy answers a repeated serializable read from its cache, and learns only of compactions that pass through it. `EtcdClient.checkRetained` sent the same
request each time, so a compacted revision looked retained.

**Fix.** Each such request has a random `limit`, which a count ignores. The only other serializable read, of the applied revision, stays cacheable: an old answer is too low, and a linearizable read then follows.

**Rejected.** A linearizable check, which waits for the writes that a watch's backlog holds up.

**Cost.** Behind a proxy, each check reaches etcd, as it does without one, and takes an entry of the proxy's cache.

**Remaining.** By reading, a proxy with several endpoints can send the check to a member that has not yet applied the compaction, while the watch is on one that has. No run has tried that.

**Test.** `EtcdSourceTest.detectsACompactionBehindAGrpcProxy`.
