# Ownership, publishing and acknowledging commands

## Problem
A coordinator can be paused at any instruction and wake up believing that it is the owner, and a storage request that timed
out can land later. Neither may lower the checkpoint, publish after a removal, or acknowledge a command that has not
taken effect.

## Who acknowledges a command
These options were compared by reasoning; only the third was built.

| Option | Defect |
|---|---|
| Route the command to the owner, which writes the state and replies | A deposed owner whose cached object already has the requested state writes nothing, so storage never rejects it, and it acknowledges. The client must also find the owner, and waits out a timeout when the owner is frozen. |
| Record the intent in ZooKeeper; any coordinator polls storage until the **state** matches | A resume times out with its PUT in flight. A pause then finds the object still paused and is acknowledged. The resume lands. |
| The same, but wait for the **intent version**, which the object stores | None found. Every command causes a write, and that write invalidates the ETag of everything still in flight. |

`CheckpointStoreTest.delayedResumeCannotLandAfterNextPause` holds the second row's history. The price is one extra PUT when
a task starts and a few GETs for each command.

The same history exists one level up: a pause that a frozen coordinator delivers to ZooKeeper after the operator's later
resume. A command therefore carries the intent version that it observed, and the registry refuses to undo a later command.

## No report queue
The usual design is one reader per stream, a bounded queue and one merger. Its known failure is that the merger stops
when the term ends, and the readers stay blocked. In the first release each subscription was a virtual thread that merged its own
report under a lock, which spent too much CPU on waking threads ([coordinator-scale](coordinator-scale.md#third-round)). Now there
is one merger, but still no reader can block: a report replaces its subscription's pending one, as it does in the agent.

## When to publish
A 100 ms timer would add 50 ms on average. Publishing every rise has a different cost: with aligned flushes the minimum
rises in many small steps and then one large step, and writes are serial, so a PUT for a 5 ms gain delays the one for 2 s.
The rule is to publish at once if the gain is at least 100 ms, and otherwise after 100 ms.

Wrong guess: that the coordinator adds 70-100 ms to the lag, and that pacing is the cause. That figure counts from the *first* of 300
simultaneous reports. From the last report (`bench advancer --slow-node-delay 700ms`, one 8-core cloud VM) it was 30, 30 and 29 ms:
about 5 for ZooKeeper's confirmation, 16 to encode and PUT, and the rest for the merge and the reader's poll. **This was not
improved.** Alternating with those runs, b9c8094 took 32, 38 and 35 ms. The cause is not isolated; it also adds an upload checksum
and a field per stream. Encoding in one pass instead of three took the PUT stage from 16.5 to 15.6 ms, which is within noise.

Other rules were compared in a model, not a cluster: 300 groups, a mean lock age of 160 ms, uploads of 70 ms and checkpoint writes
of 40 ms. Each cell is p99 lag and checkpoint PUTs a second.

| Rule | Aligned | Staggered |
|---|---|---|
| A gain of 100 ms, or after 100 ms (kept) | 2.851 s, 1.7 | 2.845 s, 7.2 |
| Every rise | 2.836 s, 2.6 | 2.835 s, 11.6 |
| A gain of 50 ms, or after 500 ms | 2.841 s, 1.9 | 2.847 s, 7.9 |
| A gain of 100 ms, or after 500 ms | 2.863 s, 1.4 | 2.876 s, 5.8 |
| A gain of 1 s, or after 1 s | 3.054 s, 0.5 | 3.619 s, 1.0 |
| Every rise, with writes that take no time | 2.788 s, 3.1 | 2.790 s, 12.9 |

No rule gains without more PUTs. Confirming leadership in the background would save 5 ms, and would make the check depend on a clock,
so each write still has its own confirmation.

## An owner that is cut off from storage
Its ZooKeeper session stays alive, so in the first release the checkpoint stalled until an operator stopped it. These options were
compared by reasoning; only the last was built, and `StorageCutOffIT` tests it.

| Resign when | Defect |
|---|---|
| Writes have failed for some seconds | In a shared outage ownership rotates without end, so one task's bucket delays every other task. |
| The same, and a standby can read the checkpoint | The same rotation when storage accepts reads and refuses writes. |
| The same, and a standby can write a strict superset of the owner's writable checkpoints | Random storage errors can cause a needless failover. |

The first probe was a create-only PUT of `checkpoint.json`, which storage authorizes and then rejects. The audit pointed out
that it runs exactly while storage is failing, and that one ignored condition would erase the checkpoint. It now reads the
checkpoint and writes a separate object.

## An owner that is cut off from a node
The node keeps its groups and serves clients, so in 0.2.0 the checkpoint stalled for the whole partition. Only the last option was built.

| Option | Defect |
|---|---|
| Resign when a node is silent | Every dead node causes failovers until it is removed. |
| Relay the reports through a standby, or read the node's segments | It also survives a partition that affects every coordinator, but adds a second path into the coverage map. |
| Move the node's leaderships | A backup fault would disturb transactions. |
| Resign if a standby reaches that node, the node leads a group, and the standby loses no leader or checkpoint | The next candidate is elected, not the one that answered, so it can take several failovers. |

The owner waits a second after the standby's answer and checks again, because a restarted node can answer the standby first.
The table has four nodes, three coordinators and 1,000 writes/s on 12 shared cores. The first row alternates both builds.

| Fault | Maximum lag before (s) | After (s) | Failovers after |
|---|---|---|---|
| The owner and one node, for 20 s | 21.3, 20.7, 20.0 | 3.6, 3.8, 4.7 | 1 |
| The owner, its successor and one node, for 20 s | not run | 9.6 | 2 |
| All coordinators and one node, for 12 s | not run | 12.3 | 0 |
| A node is killed and restarted | not run | 2.5 | 0 |

## An overloaded owner looks cut off
With [too many tasks](task-memory.md) for their heaps, all three coordinators resigned under the storage rule, although no storage
fault was injected. A slow owner misses its own probe's timeout, and an idle standby does not. A coordinator now resigns at most
once in 30 s, for either cause, so the rotation stops when it returns to the first. `OwnerWatchdogTest` checks that bound. A new owner with little CPU time
resigned within the limit on tasks too, so it now [waits for its rebuild](task-memory.md#a-failover-at-the-limit).

## Future timestamps
Comparing a report with a fresh timestamp is exact, but makes merging depend on the placement leader, and so would
delay the last reports before a placement failover. The owner at first compared only with the replicated upper bound in
ZooKeeper, and [now does so](bug-report-in-the-future.md) only while placement does not answer.

## What failed
- The checkpoint named the snapshot manifest relative to the storage URL, and restore resolved it relative to the
  incarnation. The first export from a real cluster found it. It was then fixed on both sides at once, which restored the bug.
- The snapshot driver slept nine times the duration of its last round, to bound its CPU. In two benchmark runs on a
  heavily overloaded machine the manifest was never written; one of them waited for three minutes. The likely cause is
  that the round's duration included waiting for the coverage lock. The delay is now at most 2 s, and the stall has not
  recurred.
- Status first named only the ranges at the exact minimum, and called the cause `lock` whenever the last report listed one.
  Under load the lowest range of a dead node is always a region that happened to be locked in its last report. Status now
  samples all ranges older than the stall threshold, and blames a lock only if its group's report is recent.
- A Netty leak warning in a benchmark log showed that `BlockingClientCall.cancel` leaves callbacks in the call's own
  executor, which runs only within a read. A report that had already arrived kept its off-heap buffer. Canceling calls
  with an unread 200 KB response used 240 MB of direct memory after 500 calls and 676 MB after 2,000; reading each to its
  end after the cancel used 128 MB in both cases. The test of 50 owner changes had passed with this leak, because it
  measures only threads, file descriptors and heap.
- The first screenshot of the status page showed `upload_failing` on one node and another node as the slowest. The list
  used each group's last reporter, but a new leader that cannot upload has never reported. It now uses the current leader.
