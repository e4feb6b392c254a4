# The client: blocking calls over batched streams

## Problem

Ten 8-core processes must offer 400,000 writes/s to 300 nodes, so one must sustain 15,000 payments/s
with room to spare. A payment is two timestamps and seven operations: two reads, two prewrites, the
commit, the secondaries, and the release of the commit record. That leaves 533 µs of CPU per payment.

## Blocking code on virtual threads

The alternative, not built, was chains of futures. The commit protocol is where a mistake loses money,
and as blocking code it reads top to bottom, with retries as loops. The bet was that seven park and
unpark pairs fit the budget. Only the transport is asynchronous: one stream per node, and one timestamp
RPC for all waiting callers.

## The batch interval

A sender transmits at once when it has been idle, and otherwise at most once per
`client.batch_interval`. Measured with `workload ledger --rate 60000` in a JVM with
`-XX:ActiveProcessorCount=8`, against 300 stub nodes that answer every 20 ms and 600,000 routes. The
32-core machine was shared.

| `batch_interval` | Cores | Commit p50 | Load average |
|---|---|---|---|
| 2 ms | 5.99 | 67 ms | 24 |
| 20 ms | 3.87 | 104 ms | 31 |
| 20 ms, with a profiler | about 4.0 | 143 ms | 37 |
| 40 ms | 4.32 | 156 ms | 30 |

These are single runs with 8 s windows; all committed the offered load. At 350 operations per node
and second, 2 ms batches almost nothing. Wrong guess: that halving the messages again at 40 ms would
save more. It did not; in the profile the event loops had 0.8 cores and the virtual threads 2.4. The
default stays 2 ms, because most clients care about latency; load generators set 20 ms.

The largest item in that profile was the route lookup, 28% of the Java samples, in a skip list of
600,000 entries. A flat array with an overlay for changes should be faster. It was not built, since
the target is met with half the cores.

## Routes

A node's lock resolver is also a client, and 300 nodes cannot each hold 600,000 routes. So routes load
on demand into a table that is cleared at 32,768 boundaries. Only `preloadRoutes`
mirrors the whole table. The first version of this [overloaded placement](placement-overload.md).

A scan could ask region by region, but round-robin placement would make that 600,000 sequential round
trips. It sends each group all of its ranges at once and subtracts the ranges that the answers cover,
which also makes moves and stale routes harmless.

## Locks

- A writer that finds a live lock waits if it is the older transaction, and otherwise aborts. If both
  aborted, two writers could keep aborting each other; if both waited, they could deadlock.
- A reader pushes a live lock past its read timestamp only. Pushing past the current time would let a
  stream of readers reject each new commit timestamp of the writer.

## A lost write, found by reading

The commit request names the secondaries that share the primary's group, which saves an operation. The
first version computed that set anew for each attempt. If attempt 1 committed but its response was
lost, and a secondary's region then moved into the primary's group, attempt 2 named that key too. The
store answers a repeated commit from the commit record and commits nothing more. The client took the key
as committed and released the commit record; once that was collected, a lock that nobody had resolved
would have been rolled back.

No test saw this; it appeared on reading the store's commit beside the client's. The set now only
shrinks between attempts, so it is a subset of whichever request took effect. The test is
`resolvesSecondaryThatJoinedPrimaryGroupBetweenCommitAttempts`.

## Retries that multiplied an overload

In the second 300-node run, groups that held the hottest range collapsed after a move or a leader
transfer. One node received 1.6 million operations for 80,000 committed records, and its neighbor
answered `NOT_LEADER` 2.4 million times. The client took any 2 s wait for a dead leader: it resent the
operation to the next replica, whose hint sent it back, while the first copy was still queued. The wrong
guess was that resending is harmless because operations are idempotent. It is safe, but not free.

- Only a node that has answered nothing for `attempt_timeout` causes a resend.
- A stream admits reads and prewrites up to 2,048 unanswered operations, abandoned ones included. The
  limit halves on `OVERLOADED`.
- Operations that release locks go first, then prewrites, then the newest reads.
- After `WRONG_GROUP`, an operation waits up to 1 s for a new route before it is sent again.
- Backoff grows to 1 s instead of 250 ms.

Three nodes were pinned to one core each and offered 40,000 writes/s for 25 s, with 12 regions, 120
churn operations a minute and a 15 s operation timeout. The nodes did not shed load, so the limit never
halved. One run each, old client first, on one cluster; the machine's load average was 70 to 85. The
changes were not measured separately.

| Load generator | Lag p99 | Writes/s | Operations per payment | `NOT_LEADER` | `WRONG_GROUP` | Unknown outcomes |
|---|---|---|---|---|---|---|
| Before | 21.3 s | 5,374 | 38 | 1,173,000 | 312,000 | 2,165 |
| After (`c8cf3c8`) | 4.5 s | 13,446 | 7.5 | 60,000 | 44,000 | 0 |

The client alone is not enough: with all three nodes on one core, lag p99 was still 17 s (before: 27 s).
