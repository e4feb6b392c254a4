# Admission: wait before the first read or lock

## Problem
At seven times its capacity, a cluster committed a quarter of that capacity. The [send window](client-protocol.md) limited operations, so a transaction waited in the middle of its work. Its start timestamp
aged, which caused conflicts, and its locks on the faster nodes needed heartbeats and blocked others.

## Options

| Option | Why not |
|---|---|
| A fixed limit on a client's transactions | One client needs 1,500 in progress, and each of 36 needs 300. One slow node takes all permits. |
| A permit for each node, held until the commit | Waiters for a slow node hold the permits of the fast ones, and an application that pauses inside its transactions blocks itself. |
| **Wait for room in the send window before the first operation** | Chosen; the others were not built. Nothing is held while application code runs, and the window already follows the node's refusals. |

A transaction that has waited takes a new start timestamp, unless the application has seen the old one. The window now starts at 64 and grows only while it holds work back: a window that
idled at 2,048 would admit a whole burst. Its minimum fell from 32 to 8, because 36 clients at 32 exceed a group's smallest limit four times over.

Reads that still queue are sent newest first, but every fourth is the oldest. That bounds the wait that had [ended bulk loads](bulk-timeouts.md), and the workload's own retry is deleted.

One run each at 20deb93, on a shared machine at load averages of 70 to 120. Every restore was exact. The capacity was not measured by itself.

| `bench lag` | Offered writes/s | Committed | Lag p99, maximum | Aborted |
|---|---|---|---|---|
| 3 nodes and 3 clients on 8 cores | 16,000 | 16,100 | 0.76 s, 0.82 s | 0 |
| The same | 84,000 | 18,800 | 4.6 s, 4.8 s; 1.35 s after the first 10 s | 191 |
| 4 nodes, `--burst 15s --shared-keys 10` | 6,000 and the burst | All, the last after 12.7 s | 0.64 s, 0.87 s | 0 |

Five nodes on one 8-core VM then took the load of 14 clients on other VMs, with a task. These are three consecutive runs at 9582e84, so the later ones had warmer nodes and more accounts.
The VM was 90% busy in all of them.

| Offered writes/s | Committed | Conflicts/s | Lag p99 |
|---|---|---|---|
| 24,000 | 24,300 | 350 | 1.0 s |
| 50,000 | 31,900 | 590 | 1.9 s |
| 175,000 | 36,300 | 330 | 1.0 s |

## Large transactions
A group's 128 MiB of lock memory fits four transactions of 100,000 keys. Twelve at once each locked a part, and all but the oldest aborted and started again. They now take turns, through the
[reservation queue](hot-keys.md) with the group's lock memory as its key. A closed timestamp also goes ahead of queued client work. The two changes were measured together, one run each on the shared machine:

```sh
system-tests/scripts/apply_load.py --nodes 3 --shared-keys 0 --random-keys 100000 --one-group --count 4 --concurrency 2
```

| Version | Committed of 24 | Seconds | Node CPU-seconds for each commit | Maximum lag |
|---|---|---|---|---|
| Before (286fe80, 2 s flush interval) | 14 | 68 | 21.0 | 13.4 s |
| After (250 ms flush interval) | 24 | 37 | 5.5 | 0.9 s |

## The client's batch interval
Each of 36 clients sends about 70 operations a second to each of 300 nodes, so an interval of 2 ms batches nothing. The interval is now 100 µs for each stream that is in its pause, between
`client.batch_interval` and 20 ms. That limits a client to about 10,000 messages a second without a timer or a rate estimate, and leaves clusters of up to 20 nodes unchanged. By calculation it saves 40% of the requests'
messages at 300 nodes, and adds about 10 ms to each step there. It was not measured by itself.

## What remains
Transactions from `beginTransaction()` do not wait for admission.
