# The time of a clean failover

## Problem

The lag must stay within 4 s across a kill, pause or restart of any role. With a flush interval of 250 ms the steady lag is
0.3 s on five nodes, and a paused placement leader still cost 5.4 s. The logs divided each case into these terms.

| Fault | Terms before |
|---|---|
| The owner dies | 3.0-3.2 s for its session to expire, and 0.2-0.5 s for the first publish |
| The placement leader dies | The same session |
| The placement leader pauses | The session, and callers that waited 1 s, 2 s and again 2 s for the paused server |
| The placement leader stops cleanly | 2.4 s until the successor's clock had passed the bound |
| ZooKeeper's leader dies | A short election, and a client that sleeps for up to 1 s before each attempt |

Two more terms exist only at 300 nodes and 600,000 regions, and were measured on the component alone: a new owner's
[object checks](#a-new-owners-object-checks), and a new placement leader's [route index](#a-new-placement-leaders-routes).

The floor is the steady lag, plus the shortest silence that proves a failure, plus one flush and publish. A lost packet is
sent again after 0.2, 0.6 and 1.4 s, so that silence cannot be much under 1.5 s at 10% loss. That gives about 2 s.

## Result

Five nodes, 800 writes/s, a 250 ms interval, on a shared machine at a load average of 30-120. The figure is the maximum lag in
seconds, from one run each. Each row changed for one reason, so it also shows what that change gains by itself.

| Fault | Before | After |
|---|---|---|
| The owner is killed | 3.76 | 2.19 |
| The owner is paused | not run | 1.99 |
| The owner is stopped | 0.48 | not run |
| The placement leader is killed | 3.45 | 2.33 |
| The placement leader is paused | 5.37 | 2.27 |
| The placement leader is stopped | 2.65 | 0.45 |
| ZooKeeper's leader is killed | 1.31 | 0.89 |
| ZooKeeper's leader is paused | 2.67 | 2.46 |
| A node is killed (before) or paused (after); unchanged code | 2.00 | 2.16 |

These later runs have no counterpart from before. They include combined uploads.

| Fault | Load average | Maximum lag |
|---|---|---|
| A rolling restart of placement servers, metadata servers, coordinators and nodes | 50-100 | 0.48, 0.91, 0.98 and 1.42 |
| ZooKeeper's leader, the placement leader, the owner and a node pause together | 100 | **4.44**; both deposals had happened after 2.6 s |
| The uploading node is paused | 240 | **4.27** |
| The owner of 15 tasks over 200,000 regions is killed | 230 | **20.5 and 5.2** |

Sixteen pauses of 1 s of the owner or the placement leader caused no election. At a load average of 230 on 32 cores, only the
three leaders that had been killed were deposed. Packet loss was not tested, and nothing was run at full size.

## Detection

| Option | Verdict |
|---|---|
| A session of 1.5 s | A client gives up its session when it is disconnected for that long, so a pause of ZooKeeper's leader would end every term. A new ZooKeeper leader also restarts all timeouts, which adds the two when one machine holds both leaders. |
| A standby probes the leader | Two candidates with a bad link between them would depose each other without end. |
| A standby watches a heartbeat in ZooKeeper | After an outage of ZooKeeper, the leader's first heartbeat races the standby's deletion. |
| **Both: a late heartbeat, then a failed probe, then a deletion that is conditional on the heartbeat's version** | Built |

The condition also covers a standby that was paused itself, because the heartbeat has changed when it resumes. A pause of the
leader for over 1.5 s now ends its term, where it took about 3 s before. That cannot be avoided: it looks the same as the pause
that must cost under 4 s.

The first plan wrote the heartbeat into the leader's election znode. Curator's latch sets a one-time watch on that znode and
acts only on a deletion, so a write would have left the successor waiting forever.

The first version read the leader from ZooKeeper before it probed. When ZooKeeper's leader failed at the same time, the probe
began only after that election, and the lag was 3.99 s. The heartbeat now names its author.

## Timestamps

The lease used to be safe because it ended before the session could. A deposal is sooner, so the successor now waits by itself:
for one lease after it first saw the last heartbeat, on its monotonic clock. That holds however the term ended. The lease fell
from 2.4 s to 2 s. A shorter one would stop transactions whenever ZooKeeper's leader pauses, which a client notices after 2 s.

A leader that stops cleanly could lower the bound to its last timestamp, but the coordinators and each placement server's copy rely
on a bound that only rises. It writes a separate record instead, which holds only while the bound's zxid is unchanged. A leader
that is still waiting for its own predecessor writes none.

Shorter timeouts for the callers were the first idea. They would cancel every call of a distant or overloaded client. Now a pending
call asks the other servers every 200 ms, and is cancelled only when one of them issues a timestamp. Heartbeats of nodes use the
same code, and lost their own retry loop.

## A new owner's object checks

A report relies on up to 120 footers, so 20 upload teams give a new owner 2,400 objects to check. On MinIO, 2,400 requests took
a cold JVM 2.4 s and 12 CPU-seconds, and a warm one 0.6-0.8 s.

| Option | Verdict |
|---|---|
| Skip a segment whose offsets are recorded | Wrong: another run may have supplied those offsets, and an idle run has none |
| Nodes forget what an owner has confirmed | Wrong for an owner whose mount is an old copy |
| A full report for each new subscription | One more flush in every failover, and the checks of the unrecorded segments remain |
| **The checkpoint object lists each run's found sequences** | Built. It is trusted as the recorded offsets are, because it comes through the same handle. |

What remains is the objects since the last publish: about 150 by calculation. The checkpoint grows by about 60 bytes a node.

The simulation then failed on one seed, and this change was the suspect. It had only shifted the random choices. A group had
dropped a stream that began at offset 4, a node had opened it again at 8, and the owner merged `[4, 4)` and `[8, 8)` into offsets
that it had never found. `FoundOffsets` now merges only ranges that touch.

## A new placement leader's routes

A transaction on a region that has just moved needs a lookup, and holds its locks meanwhile. A new leader took 5.3 and 6.1 s to
index 300 reports of 2,000 regions, and could not answer for a group until its turn. It now stores the reports first, in 0.7 and
1.2 s, searches them for each requested key, and indexes them in the background. A listing of routes, which a scan needs, waits
for that index. Before, it saw gaps.

### Standbys that keep the routes

That was not enough at full size: 6.2 and 7.7 s. Every node now sends its heartbeats to every placement server, each with its own
delta encoder, and the table belongs to the process instead of the term. A standby also encodes five route pages a second, because
the first lookup would otherwise split one page of 600,000 routes under the table's lock. A heartbeat's regions are decoded off the
thread that issues timestamps. The three changes were measured together.

Five nodes and 600,000 regions on one 8-core VM, with alternating kills and pauses of the leader:

| Load | Build | Maximum lag of each failover, s | Failed region operations |
|---|---|---|---|
| 2,000 writes/s, 3,000 operations a minute | Before | 9.7, 2.9, 2.7 | 638 |
| The same | After | 2.8, 2.5, 2.6, 2.6 | 15 |
| Half of that | Before | 2.8, 3.3 | 137 |
| The same | After | 2.6, 2.6 | 0 |

What remains is the lease of 2 s, the steady lag and a retry delay. A standby could instead copy the leader's table, but the nodes'
next deltas would then name parents that it lacks, and all would send their whole state again.

## Fifteen tasks

Five nodes, 200,000 regions and 15 tasks at 250 ms, on one 8-core VM that also ran the load and storage. The figure is the maximum lag
of two of the tasks across a kill, then a pause, of the owner.

| Coordinators' cores | Build | Lag before, s | Maximum lag, s | Needless resignations |
|---|---|---|---|---|
| Shared with a saturating load | Before | 1.8-2.9 | 16.1, 14.9 | 2 |
| The same | Platform threads and warm-up | 4.4 | 17.9 | 2 |
| Three of their own, light load | Before | 0.5-2.3 | 6.3, 5.9 | 0 |
| The same | Platform threads and warm-up | 2.0-2.4 | 7.5, at least 4.2 | 0 |

**The target of 4 s is missed, and the two changes show no gain.** The last pause outlasted the sampling. In all four runs with own cores the last task published
3.7 to 4.5 s into the term. A profile has about 9 CPU-seconds in that time: 26% compilation, 22% merging, 13% decoding and 10% storage
requests. My guess had been that merges on virtual threads starved the probes, but the saturated machine fails them either way. The
[rule now needs three rounds](partial-failures.md#one-sample-was-not-enough), which this case was not run with. Only fewer CPU-seconds
would help: tasks over the same keys could share one decoded region set, or standbys could keep coverage, which the fencing argument excludes.

### Measured again

The same cluster, with 800 writes/s and all its processes on 8 cores of a quiet machine, had a maximum lag of 3.47 and 3.01 s across two kills of the owner, at 3b800679.
Its steady lag was at most 0.86 s. Detection takes 1.4 s, and the last task published 1.6 and 1.3 s into the term. Nothing in the rebuild had changed. The earlier runs
already had a lag of 2 s before the kill, so their machine was probably short of CPU time. On a machine with load averages of about 150 and 250, the same kill cost 4.3 and 18.7 s.

In a profile of the 8 s around a kill, compilation was 35%, storage requests 16%, merging 5% and decoding 4%. Sharing decoded regions between tasks would save only a part of
the last two, so it was not built. **The target holds only while the coordinator has idle cores.**

## The search for lineages

An owner that claims a checkpoint older than 30 s reads the last footer of each run. It listed every object since the checkpoint,
one page after another. It now bisects the period, and skips each part that has the same runs at both ends. `LastSegmentSearchTest`
counts 2 listings for a stall of any length, and under 25 with a restart and an outage in 22 hours.

That search misses a run that began and ended inside a skipped part. After a leaderless rejoin, such a run could hold the only
evidence of lost entries, so nothing is skipped then. That case still costs a request for each 1,000 objects or so, but 32 at a time.

## What was kept

- `StandbyWarmUp`. A rebuild at full size takes 0.89-1.03 s without it and 0.61-0.75 s with it ([coordinator-scale.md](coordinator-scale.md)),
  and the target is 1 s.
- Raft's election timeout of 1 s. A dead node costs about 2 s, and a shorter timeout would move leaders under overload.
