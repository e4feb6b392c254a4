# Storing locks from 10 ms

## Problem
[At full size](where-the-time-goes.md), locks younger than `store.lock_push_age` held the watermark for 136 ms of the mean lag. A busy group always has a lock of almost
that age, so the setting is simply added to the lag. [An age of 50 ms](one-second-lag.md#with-stored-locks) had once raised the p99, for an unknown reason.

## The likely reason
The key had three jobs: the age from which a flush stores a lock, the age from which a leader asks for a floor, and, halved, the interval at which each leader fetches and closes a
timestamp. At 50 ms, 300 leaders did that 12,000 times a second instead of 4,000, and each time sorted their open transactions. That was found by reading, and the old run was not repeated.

Those refreshes serve only the floors, and a flush that stores every lock needs none.

## Decision
- A flush stores locks from 10 ms. Floors keep an age of at least 150 ms.
- A leader refreshes every 75 ms only for 10 s after a lock has held a watermark, a base snapshot has scanned, or another group has asked for floors. Otherwise it does so every 500 ms,
  which is enough to get a floor before a lock is too old to store.

Waiting for the locks after the close would cost the same lag as being held by them, so the only choice is between lag and bytes.

## Measurements
Three nodes on four cores of a shared machine, with 1,500 writes/s, a 160 ms interval and a commit p50 of 60 ms. The variants alternated three times in the same processes, for 100 samples each.

| Age; refreshes | Mean lock lag | Lag p50 of each period, s | p99 of each period, s | Segments, KB/s | Node cores |
|---|---|---|---|---|---|
| 150 ms; every 75 ms | 53 ms | 0.21, 0.21, 0.19 | 0.32, 0.30, 0.32 | 214 | 1.11 |
| 10 ms; every 75 ms | 9 ms | 0.16, 0.14, 0.12 | 0.25, 0.25, 0.26 | 229 | 1.07 |
| 10 ms; on demand | 9 ms | 0.16, 0.14, 0.12 | 0.26, 0.24, 0.20 | 229 | 1.00 |

The nodes were still compiling, and the variants ran in this order, so the last column overstates the gain.

On an otherwise idle VM, three nodes with the default interval, 3,000 writes/s and churn had a p99 of 0.44, 0.42 and 0.39 s in release 0.6.0, and of 0.33, 0.33 and 0.31 s in commit 3e7c6e7b,
which has other changes too. Both sent 4 log and 4 checkpoint PUTs a second.

## Costs
- The log grew by 7% here. Locks live longer at full size, about one interval, so expect up to 50% there, by arithmetic. Compaction drops stored locks.
- Nearly every read of a busy backup's uncompacted log now joins locks with decisions. That was already so at full size.
- The first flush that meets a lock that it cannot store is held by it. The floor arrives one interval later than it used to, or within 500 ms.
