# Toward a lag of one second at full size

The goal was a p99 of 1 s with 36 default clients and 200 shared keys, without slower commits. **Floors missed it**, and [stored locks](#with-stored-locks) later reached it. With floors the median was about 1 s, the
p99 1.4 to 1.9 s, and more while processes are cold. [Performance](../docs/performance.md#lag-at-full-size) has the method.

## The benchmark came first

The earlier p99 of 2.6 s came from ten clients that preloaded their routes and hardly conflicted. `bench lag` and `workload ledger` now use
default clients, and take shared keys, a burst and filled regions. Every defect below passed on one machine, and showed within a minute at full size.

## Runs

Runs 2 to 5 shared one set of machines, and run 1 had 12 load machines instead of 18. "b" is a second load on the same, now warm, nodes.

| Run | Code | Shared keys | Lag p50, p99 (s) | Node cores with; without a task | Entries/s | Floor requests/s | Commits/s of a shared key |
|---|---|---|---|---|---|---|---|
| 1 | cbf0ea0 | 200 | 1.69, 2.47 | 286; 266 | 50,000 | 66,000 | 0.06 |
| 1b | cbf0ea0 | None | 1.54, 1.91 | 285 | 48,000 | 102,000 | |
| 2 | d0ca40e | 200 | 1.16, 1.58 | 239; 213 | 17,000 | 15,000 | 4.6 |
| 2b | d0ca40e | None | 0.83, 1.28 | 228 | 16,000 | 15,000 | |
| 3 | 40f4a75 with switches | 200 | See below | 222-248 | | 12,000-33,000 | 6.6 |
| 4 | bfada68 | 200 | 0.99, 1.89 | 234 | 19,000 | 20,000 | 7.1 |
| 5 | bfada68 | None | 1.07, 5.12 | 236; 192 | | | |
| 5b | bfada68 | None | 0.85, 1.44 | 226; 199 | | | |

Run 1 was a congestion loop. Every conflict let a transaction skip the pacing of Raft entries, and every lock older than 200 ms caused a request.
Both took CPU time, commits slowed down, and so more keys conflicted and more locks grew old. Three changes ran together in run 2:
[only hot keys are expedited](hot-keys.md), [floor requests have a limit](lock-floors.md), and [flushes overlap](combined-uploads.md). The
entry and request columns separate the first two; their shares of the lag are unknown.

## The limit on floor requests

Run 3 changed the parameters every 18 s, and went through the list twice. The first pass was still warming up, so only the second compares them.

| Groups a round; lock age; overdue age | Lag p99, first pass | Lag p50, p99, second pass | Requests/s | Watermarks over 512 ms behind | Node cores |
|---|---|---|---|---|---|
| 6; 200 ms; 1 s | 2.24 | 1.00, 1.44 | 14,200 | 2.0% | 235 |
| 16; 200 ms; 1 s | 2.05 | 0.87, 1.20 | 21,200 | 0.7% | 235 |
| 40; 200 ms; 1 s | 1.71 | 0.86, 1.23 | 22,000 | 0.4% | 242 |
| 6; 200 ms; 400 ms | 1.42 | 0.93, 1.31 | 11,600 | 0.6% | 222 |
| 16; 120 ms; 1 s | 1.68 | 0.95, 1.57 | 32,700 | 0.7% | 248 |

I chose 16. The fourth row is as good, but it has no limit once commits take 400 ms, which is how run 1 collapsed. Asking about younger locks
made everything worse. The choice is not proven: each period is 16 s, and the shared keys' timeouts hid the commit p99. Without shared keys,
run 2b (limit 6) had a commit p99 of 0.7-1.0 s, and run 5b (limit 16) 1.0-2.5 s at no better lag. They differ in other commits too.

## The bottleneck

The stages add up to about 0.67 s on average, of which locks are 0.28 s. The checkpoint takes the worst of 300 groups at every tick, and a lock lives as
long as a commit, 0.2 s at the median. Among 300 groups there are more pairs of groups than old locks, so requests do not batch. They go
mostly to the slowest groups, whose machines are at 90% of their CPU. No setting of the read-only check was both fast and cheap.

Not built: a log of decisions that a restore joins with stored locks. It removes the lock term and all requests, so it is the next thing to try.
The other candidates are moving load off the busiest machine, and a 160 ms interval, which the PUT budget allows at this size but not on three nodes.

## Failures

| Maximum lag, s | Run 2b | Run 3 | Run 4 |
|---|---|---|---|
| Owner killed; paused | 5.1; 4.0 | 3.8 | 3.5; 3.7 |
| Placement leader killed; paused | 7.7; 10.8 | 10.5; 3.3 | 6.2; 7.7 |
| Metadata leader killed; paused | 3.1; 3.9 | | 2.4; 3.4 |
| Node killed; paused; stopped cleanly | 2.7; 2.6; 1.7 | | 2.4; 2.8 |
| Five nodes of one machine killed | 3.3 | | 2.4 |

A placement failover costs 2.3 s on five nodes. In run 3 its successor was elected after 1.9 s, and the status at the end of the stall named the
publish, which sent me to the owner's code: a wrong guess. A status in the middle of run 4's stall named locks that waited for their primary's
group. By reading, the primary key had moved, and finding it needs a lookup on a cold leader that is still receiving 600,000 routes. A floor
response could name the group that took the key. That was not built.

The peak of about 6 s in three of the four later cold ramp-ups was not traced. Neither was a stall of 6.3 s in the first minute of run 5.

## What the safety fixes cost

Before any of the lag work, 069188b alternated with 0.4.0 on a 32-core machine: `bench lag --nodes 6 --regions 6000 --rate 12000 --ramp-up 30s
--duration 40s --seed 7`. Every restore was exact. The host took CPU time in some runs, and the figures follow that more than the commit.

| Commit | CPU wait, s | Lag p99, s | Node cores |
|---|---|---|---|
| 0.4.0 | 10, 391, 74 | 2.17, 2.52, 2.13 | 3.86, 4.39, 3.65 |
| 069188b | 1,383, 215, 30 | 3.41, 2.25, 2.13 | 5.57, 4.37, 3.71 |

The one quiet run of the new code lies within the two quiet runs of the old. That is no proof of a difference under 3%.

The release candidate 8c2167a2 then alternated with 0.4.0 (96ca237) on an otherwise idle VM with 32 AMD EPYC cores: `bench lag --nodes 6 --regions 6000
--rate 12000 --ramp-up 25s --duration 25s --flush-interval 2s --seed 7`. Every run committed 11,947 to 11,950 writes/s, and every restore was exact.

| Commit | CPU wait, s | Lag p50, s | Lag p99, s | Node cores | CPU-seconds of the whole run |
|---|---|---|---|---|---|
| 0.4.0 | 12.4, 1.3, 0.9 | 1.84, 1.91, 1.84 | 2.14, 2.11, 2.18 | 4.370, 4.113, 4.203 | 688, 613, 616 |
| 8c2167a2 | 4.2, 1.0, 0.9 | 1.19, 1.17, 1.17 | 2.17, 2.17, 2.18 | 4.783, 4.308, 4.403 | 714, 672, 682 |

**The target of 3% is missed.** The median of the node cores is 4.8% higher, and the three pairs differ by 9.5%, 4.7% and 4.8%. The ranges overlap, so the
size is uncertain. It includes every change since 0.4.0, not only the safety fixes, and was not profiled. The medians of the other servers also rose, in cores:
compactor 0.05 to 0.16, coordinator 0.19 to 0.31, metadata 0.09 to 0.17, and placement 0.24 to 0.36.

## With stored locks

The [decision log](decision-log.md) removed the bottleneck. One run of ecc44fa switched between variants, with shared keys:

| Variant | Lag p50, p99, maximum (s) |
|---|---|
| Floors; 250 ms interval | 1.36, 3.61, 3.69 |
| Locks stored from 200 ms, two periods | 0.65, 0.97, 1.03 and 0.71, 1.03, 1.05 |
| From 120 ms | 0.58, 1.00, 1.15 |
| From 120 ms; 160 ms interval | 0.52, 0.81, 0.87 |
| From 50 ms; 160 ms interval | 0.49, 1.23, 1.34 |

The defaults became 150 ms and, above 16 nodes, 160 ms. Five runs were to confirm them. My script started the sampler before the first checkpoint, so it exited
in three of them, and the last run's machines expired before I had copied its results. Start `bench lag` only after `task wait`.

The stage means were: locks 149 ms, close 20, seal and encode 4, upload 95, publish 24. A rehearsal showed a 2.7 s stall when a node led its first group: its first
segment took 2 s to encode. The agent now encodes an empty one at the start.

A burst of 15 s of load cut the rate from 397,000 to about 75,000 writes a second, and it stayed near 100,000 without the task. On 30 nodes overload had leveled off. A [scale model](thrashing.md) later showed the likely cause.

## Two hours on one machine

Commit 7b3b454 ran 1,500 writes a second with churn, compaction and retention on three nodes with 1 GiB heaps. Threads, file descriptors and the memory of all
other roles leveled off. **The nodes' resident memory did not**: 1,050–1,103 MiB after 20 minutes, 1,275–1,357 after 60, and 1,414–1,651 after 119.
Their heap and RocksDB budgets add up to 1,536 MiB, so this run cannot tell filling caches from a leak. [Later runs](node-memory.md) found no leak.

## One machine again, on 7681e218

Three alternating runs on 3 nodes gave a p99 of 0.38, 0.38 and 0.38 s for 631bcc43, and 0.39, 0.39 and 0.37 s for 7681e218: no change.

On 30 nodes, 7681e218 had 0.50, 0.57 and 0.97 s, where 631bcc43 had 0.46, 0.45 and 0.42 s on another VM. The VM's processors waited 64, 153 and 589 s for the host
during those rounds, which matches their order. Old and new did not alternate at that size, so a small regression is not ruled out.
