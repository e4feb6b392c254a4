# A large transaction on a slow link expired although its client was alive

Found by a model that retested the [fix for slow answers](bug-slow-read-never-completes.md). Six values of 1 MB in three groups, sent over 10 Mbit/s with
socket buffers of 64 KB, ended with "rolled back because its locks expired" after 33 to 61 s.

**Cause.** The heartbeats shared one gRPC stream with the prewrites, so each waited behind megabytes. Once the locks were 10 s old, the leader found them expired.

**Fix.** Heartbeats have their own stream to each node, which HTTP/2 interleaves with the other. An answer on the other stream still shows that the node is alive, so a busy
node's heartbeats are not sent again. The reverse does not count, or a stream that has fallen silent would go unnoticed.

| Link | Before | After |
|---|---|---|
| 10 Mbit/s | 0 of 2 committed | 2 of 2, in 15 and 16 s |
| 5 Mbit/s | 0 of 2 | 2 of 2, in 31 and 57 s |

**Rejected.** A lock lifetime that grows with the transaction's size. A dead client's locks would then outlast `client.lock_ttl`.

**A wrong test.** The first version passed without the fix. The heartbeat timed out and went to another replica, and the test counted it there.

**Cost.** One more stream for each node that gets a heartbeat. It is closed after 30 s without one.

**What remains.** A prewrite that is unanswered for `client.attempt_timeout` is still offered to the other replicas, so those runs sent 16 to 34 MB. Each commit phase must end within `client.operation_timeout`.

**Test.** `TransactionTest.heartbeatDoesNotWaitBehindAPrewrite`. `knownIssueSendsALargePrewriteOnceOverASlowLink` shows what remains.
