# Floors instead of pushes

## Problem
A flush pushed each old lock with two Raft writes, at most 256 of them, and could not push a lock whose primary was absent. At
300 nodes and a 250 ms interval, an overloaded cluster pushed up to 117,000 transactions a second and had a lag p99 of 5 s.
The roofline is no write and no call for an ordinary lock, and nothing at the primary's group for each stalled transaction.

## Options
| Option | Decision |
|---|---|
| A read-only check that lists the transactions | Rejected by arithmetic. An absent primary costs two RocksDB lookups, and a slow group that has a sixth of 144,000 primaries would be asked 400,000 times a second. |
| **One floor for the group, and a list of exceptions** | Built. The exceptions are the recent commits that are still pinned, so they follow the commit rate and not the backlog. |
| A decision log that a restore joins with uploaded locks | Not built. It needs no calls, but changes the stored format, compaction and restore. |
| Relay all groups' floors through one hub | Not built. It would take one call for each node, but needs a proof that the answers cover the key space during moves. It is the next step if the calls below are still too many. |

Answering from the pins alone has a price: a forgotten commit looks like an absent primary. Its locks are gone by then, except on a
deposed leader. So floors are taken before the closing entry is proposed, and used only once it is applied. An exhaustive model of
one transaction with moves and stale replicas holds with that order in 567,000 states, and loses a write without it. The simulation
finds the same bug at seed 7.

## The first form failed at full size
It asked about every lock older than 200 ms during the flush, and waited for the answers. I had assumed that locks live 50-150 ms.
In a saturated cluster of 300 nodes commits took 0.5 s, and with that many groups nearly every lock has its primary in a different one:

| Figure | Value |
|---|---|
| Requests | 66,000-100,000 a second, 68-100 for each flush, with about one key each |
| Wait in the flush | 133 ms on average, and under 64 ms in 0.6% of the flushes |
| Lock lag after that wait | 430 ms on average |

All nodes flush at the same instant, so the requests came in one burst, and their CPU slowed the commits that made the locks old.
Batching by pair of groups gains nothing when there are more pairs than old locks.

Now a timer asks between flushes, and no flush waits. The checkpoint is a minimum, so it asks the 6 groups with the lowest floors
every 100 ms: at most 18,000 requests a second at that size. A limit alone would let a cluster in which everything stalls reach
5 s of lag, so a lock that is 1 s behind is always asked about. That costs about one request a second for each pair of groups.
A group that is slow to close would still have been everyone's lowest, at 3,000 requests a second. So an answer that is behind delays
the next request by half of that distance, up to 500 ms.

One run at full size with the limit, before that delay, and together with other changes to the commit path, had 15,000 requests a
second, no push, and a lock lag of 359 ms on average. It exceeded 512 ms in 4% of the flushes and 1,024 ms in under 0.01%. Among 300
groups one is nearly always in that tail, so locks still add over 0.5 s to the lag, whose p99 was 1.58 s. The requests averaged 5.9
a round, so they were at the limit. Shorter commits or the hub would remove that tail; a higher limit trades CPU for it. [A later run](one-second-lag.md#the-limit-on-floor-requests) raised it to 16.

## Cost of one round
One group with 2,000 regions, absent primaries in one other group, medians on a shared machine.

| Open transactions | Request and response | Answering | Asking | Watermark, listing regions | Watermark, folding floors |
|---|---|---|---|---|---|
| 2,400, a group's share of 144,000 at 300 nodes | 38 bytes | under 0.1 ms | 0.6-1.2 ms | 3.4 ms | 0.14 ms |
| 144,000 | 38 bytes | under 0.1 ms | 71-76 ms | 112 ms | 14 ms |
| 1 with 100,000 keys | 38 bytes | under 0.1 ms | under 0.1 ms | 6 ms | under 0.1 ms |

The messages and the answer are constant. The asking leader still visits each of its open transactions in memory. Sharing one floor
among all transactions of a primary's group would remove that, for another index that every replica updates on every lock. At the
size of the first row that is a loss, so it was not built.
