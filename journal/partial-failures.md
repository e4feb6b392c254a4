# Partial failures: relays, and one rule for all leaders

## Problem
Under 49 network faults 0.4.0 gave no wrong answer, but nine kinds of partial failure stopped the checkpoint or the commits
for as long as they lasted, beside healthy replicas and standbys. Each detector recognized one cause, so each new cause passed.

Sorted by what could cure them, the faults are of two kinds. In five, both ends are healthy and one link is not. In the
others, one machine is at fault.

## A link fails
| Option | Defect |
|---|---|
| Move the leader until all its links work | With random cut links no such placement may exist. A leader cannot see the clients that do not reach it. |
| Forward in each protocol: heartbeats, key-value operations, lock checks, moves, reports | Five mechanisms, and the next protocol has none |
| Tunnel TCP through another server | It keeps TLS end to end, but needs a local listener or an in-memory Netty transport in every caller |
| **Relay any gRPC call as bytes, chosen by the channel** | The recipient must trust the relay to name the caller's role. Servers are trusted with far more already. |

A caller compares paths instead of judging one. Silence alone cannot tell a cut link from a dead, paused or overloaded server,
but only a cut link lets another path answer. A new direct connection is one of the candidates, which also ends TCP's
retransmission backoff after a partition: commits resumed 2.2 s after a total partition of 40 s.

The first version switched after one failed probe. At full size, with saturated machines and cold JVMs, that made 240 needless
switches, mostly toward a few overloaded nodes: an established connection of a relay answered by chance while the direct one did not.
A relay now needs two failed probes in a row, and the first round probes none. That adds about 2 s to the stall.

A relay costs two more messages for each one. The worst case is a placement leader that is cut off from all nodes,
whose standby then forwards every heartbeat and node timestamp. That was not measured at full size.

## A node drops large packets
Its leader made progress by its own measures, since the writes that it could not receive never arrived. No detector on that
node can see the fault. The cause was that heartbeats proved less than the job needs, so once a second a Raft message is
padded beyond one packet, and TCP's ordering blocks whatever follows. Raft then replaces the node without its help.
Padding every message would double the packets of a heartbeat, and so its losses.

Padding only the heartbeat stream was a wrong guess. It passed with 2 KB values and failed with small ones, because
small entries on the data stream kept resetting the followers' election timers.

## A machine fails
`ProgressRule` is the comparison that the upload monitor and the three resignation rules had each implemented: a duty has
stalled, the candidate passes its probe, and it fails nothing that the leader passes.

| Option | Defect |
|---|---|
| Resign after any stall, with a backoff | A storage outage rotates the owner, and each successor rebuilds its coverage |
| Standbys watch the checkpoint and depose | They cannot tell whose fault a stall is without the owner's list of missing objects |
| **The leader compares itself with the candidates, and takes silence from all of them as its own fault** | It needs one running thread in the leader. The election's heartbeat covers a leader without any. |

The CPU detector is gone. It measured a cause and not progress, and a cold JVM on a busy machine has that symptom. Its
[measured gain](slow-nodes.md#the-slow-node-won-again) was not established, and without it those faults had cost at most 8.6 s.
They were not repeated. A leader's pending log append now counts like a pending entry, which covers a hung `fsync`.

The clock is the one absolute check. A bound from a clock that is an hour ahead would make every successor wait for an hour,
so the comparison runs before each write of the bound, against readings that advance with the monotonic clock.

An owner in an outdated copy of the storage once got its term back: the healthy successor lacked segments that the
compactor had deleted and the copy still held. The probe now asks for each leader's newest object.

## Results
Single runs on a shared machine, with three to six nodes at 20 to 50 transactions a second. Network faults were `nftables` rules
between network namespaces, for 20 s unless stated. On 0.4.0 each fault of the first table stalled the checkpoint or the commits until it ended.

| Fault | Maximum lag, s | Commits | What cured it |
|---|---|---|---|
| Placement leader cut from one node; from all nodes* | 2.9; 3.0 | 99%; 101% | Relay |
| Placement leader cut from the clients* | 0.4 | 98% | Relay |
| Group leader cut from the clients* | 0.5 | 101% | Relay |
| A region moves across a link that drops large packets, 60 s | 4.8 | Readable | Relay |
| One node drops large packets | 2.1 | 98% | Padding |
| The owner reaches only ZooKeeper | 7.0 | 100% | Rule |
| No file descriptors: placement leader; owner | 0.4; 1.1 | 98%; 98% | Rule |
| The placement leader's clock steps by -1 h; by +1 h | 1.3; 1.4 | All | Rule |
| A leader's `fsync` hangs, 60 s | 2.5 | All | Rule |

*With the first version, which switched after one probe. Commits are the rate during the fault against the rate before it.

The final version ran while other work oversubscribed the machine about five times:

| Fault | Maximum lag, s | Commits in all 20 s | In the last 10 s |
|---|---|---|---|
| Placement leader cut from one node | 5.1 | 95% | 95% |
| Placement leader cut from all nodes; it resigns | 7.5 | 99% | 97% |
| The placement leader reaches only ZooKeeper | 8.1 | 81% | 93% |
| Group leader cut from the clients | 2.4 | 86% | 103% |
| One node drops large packets | 2.9 | 102% | 102% |

Two of these miss the target of 90%, because the client sends nothing while 64 transactions wait for the switch.

The leaders were the same before and after 30 s of 10% packet loss on all links (two runs; 3.1 and 2.3 s of lag), and
before and after a storage outage of all processes. A group that left its leader and returned would not show in that comparison.

Four minutes of `chaos` with TLS and the five new network faults gave at most 5.4 s, except for a placement leader that reached only
ZooKeeper: 9.8 s. It waited for three failed probes before it asked its standby. One suffices, because the rule probes again.

## The remaining rows
Network namespaces on a shared machine, 50 transactions a second, one run each. The client has at most 64 in flight and drops the rest, so
a stall of 3.3 s already costs 10% of a fault of 20 s.

| Fault | Maximum lag, s | Commits | Changes of any leader |
|---|---|---|---|
| Placement leader cut from one zone, 20 s | 4.4 | 100% | 0 |
| 10% packet loss on all links, 60 s | 2.8 | 99% | 0 |
| Every server pauses for 0.2-0.7 s every 2-10 s, 60 s | 1.6 | 99% | 0 |
| All links between nodes that share no group are cut, and two clients die with locks | 2.8 | | 0 |

In the last row the nodes stopped resolving locks 30 s after the clients' death, with the links still cut. The locks were not listed directly.

The second probe of a path is now shorter and starts its candidates at once. A leader that is cut off probes itself while it waits for its
standbys, and placement waits 2 s for them instead of 3 s.

| Fault, 20 s | Commits before | After |
|---|---|---|
| The placement leader reaches only ZooKeeper | 79% | 82%* |
| Group leader cut from the clients | 89% | 104%* |
| Placement leader cut from the clients | 85% | 93% |

*The machine's load average reached 120 during these runs, and the client's own rate varied by a fifth. The stalls lasted about 2 to 3 s, against 6, 3.5 and 4 s before.

`chaos` now also cuts the clients from a server, and a placement server or coordinator from some nodes. A hung `fsync` and a partition among the
metadata servers still have no fault there, because neither passes through its proxies.

## One sample was not enough
A base snapshot saturated storage for all, so that random PUTs took 1.5 to 5 s. The owner resigned every 10 to 25 s, whenever one probe of a
standby passed and one of its own timed out. The rule now needs three rounds in a row, and the duty must stay stalled through all of them.
`ProgressRuleTest` simulates an hour in which a third of all requests take 1.5 to 6 s. With one probe of the candidate in each round it still had one handoff, and with three it has none.
Object checks count as stalled only while none completes.

By calculation, a leader whose requests hang gives way 3 s later than before (an owner) or 4 s later (a group leader). If a sampled node is silent too,
each of a standby's nine probes takes a second.

## Size
| For group leaders and the owner | 0.4.0 | Now |
|---|---|---|
| Rules that move a leader | 6 | 1 |
| Periodic loops | 4 | 2 |
| Probe services of a coordinator | 2 | 1 |
| Lines | 673 | 767 |

What 0.4.0 lacked comes on top: one loop and 180 lines for placement and its clock, one loop per channel pool and 530 lines
for relays, and 150 lines for deposing a stopped leader. **There are fewer detectors and timers for the old job, but more lines.** I found nothing to delete: without the
30 s between resignations, an overloaded owner would hand off to an idle standby without end.

## The count of detectors, timers and lines
The aim was fewer of each than in 0.4.0. Lines are those of whole source files, and timers are their `Duration` constants.

| Scope | Resignation and handoff rules | Periodic loops | Timers | Lines |
|---|---|---|---|---|
| 0.4.0: group leaders and the owner | 5: CPU, stall, upload, storage, silent leader | 4 | 9 | 757 |
| 0.5.0: the same leaders | 1 | 2 | 7 | 798 |
| 0.5.0: with placement, deposal, paths, uploaders and disks | 1, and 4 other detectors | At least 5 | 19 | 1,490 |

The second row is `ProgressRule`, `TermWatchdog`, `OwnerDuties`, `ProgressMonitor`, `LeaderEligibility`, `StallDetector` and `PeerProbe`. The third adds
`PlacementDuties`, `ClockComparison`, `ClockProbe`, `NodeSample`, `LeaderMonitor`, `LeaderProbe`, `PathSelector`, `PathProbe`, `UploaderHealth` and `DiskHealth`.
**The aim is missed for lines in both scopes, and for everything in the wider one.** Each addition handles a fault that 0.4.0 did not survive, so none was removed.
