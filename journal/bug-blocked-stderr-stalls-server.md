# A blocked stderr stalled a server that still sent heartbeats

**Found by** a model that tested elections, for a standby. The same cause for a node or an active leader was a lead.

**How it showed.** The reader of a server's stderr stopped, as a stalled log collector does. Once the pipe was full, every thread that logged blocked for good.
The heartbeats log nothing, so the server kept its leadership. The thread that hands off a stalled node's groups logs after the first one.

**Cause.** Logback's console appender writes on the caller's thread, under one lock.

**Fix.** A server's log goes through `TimeoutOutputStream`. The caller waits for its write for at most 200 ms, and not at all while an earlier one is pending. Beyond 4,096 pending
events it drops them, and logs their number afterward. Commands still write directly.

Logback's `AsyncAppender` was rejected. A server halts on a fatal error, and the message that explains it would still be in the queue.

**Cost.** One thread, and a handoff for each event.

**Test.** `BlockedStderrTest`.

## The other faults that stall until they are repaired

| Fault | Result | Test |
|---|---|---|
| Clients are cut off from only the leader | No stall with the defaults: any server relays. | `NodeCutOffIT.clientThatIsCutOffFromTheLeaderCommitsThroughARelay` |
| Segments fail while the 1-byte probe passes | Open. Segments are relayed, but a task that started during this fault published nothing in 2 minutes. Snapshot files are not relayed. | `CombinedUploadIT.nodeWhoseProbePassesRelaysItsFailingSegments`; an expected failure in `ProgressRuleTest` |
| A leader's thread blocks for another reason | Open. No such reason is known. Heartbeats that depended on that thread would depose a leader for each slow probe. | An expected failure in `LeaderMonitorTest` |
| Slow `fsync` on two of three nodes | No choice of leader helps: every majority has a slow disk, and a commit without its sync could be lost. Replacing a replica also takes commits. | [Measured](slow-nodes.md) |
