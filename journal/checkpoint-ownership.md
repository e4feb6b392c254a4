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
when the term ends, and the readers stay blocked. Here each subscription is a virtual thread that merges its own report
under a lock. gRPC flow control is the only buffer, and the agent skips to its newest report. Ending a term interrupts the
threads and does not wait for them: whatever they still merge goes into an object that nothing reads.

## When to publish
A 100 ms timer would add 50 ms on average. Publishing every rise has a different cost: with aligned flushes the minimum
rises in many small steps and then one large step, and writes are serial, so a PUT for a 5 ms gain delays the one for 2 s.
The rule is to publish at once if the gain is at least 100 ms, and otherwise after 100 ms. This was reasoned, not compared
by measurement.

## Future timestamps
Comparing a report with a fresh timestamp would be exact, but would make merging depend on the placement leader, and so
delay the last reports before a placement failover. The owner compares with the replicated upper bound in ZooKeeper, and
reads it again only when a report exceeds the cached value. A false timestamp between the current time and that bound is
not detected.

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
