# The coordinator at 600,000 and 6 million regions

## Problem
The targets are a rebuild within 1 s at 1x (300 streams, 600,000 regions) and, at 10x, half a core, 2 GB of heap and a
rebuild within 10 s. The first `bench advancer` run at 10x took 1.95 s to process each 2 s flush and 25 s to rebuild.
The first two rounds met only the heap target. The [third](#third-round) met all of them.

## Measurements
`bench advancer --duration 60s --coordinator-jvm-option=-Xmx2g`; 10x adds `--nodes 3000 --regions 6000000
--churn-per-minute 60000`. Each cell has one run on each of three 8-core cloud VMs, always in the same order. The synthetic
nodes, ZooKeeper and MinIO share the VM, and the launcher sizes the coordinator's JVM for 4 processors. Every run's checkpoints were
exact. Live heap was 106-130 MB at 1x and 876-895 MB at 10x.

| Variant | Scale | Cores | Flush to stored checkpoint, median (s) | Rebuild (s) |
|---|---|---|---|---|
| A: first version | 10x | 1.55, 1.40, 1.44 | 3.82, 2.43, 2.66 | 41.9, 34.7, 25.5 |
| B: A with folded locks and batches in key order | 10x | 0.95, 0.73, 0.85 | 0.45, 0.34, 0.55 | 24.1, 14.9, 17.3 |
| C: B with inline sort keys, and messages dropped before the merge | 10x | 0.90, 0.71, 0.79 | 0.49, 0.38, 0.43 | 21.1, 18.3, 14.3 |
| D: C with 8 processors and a pre-touched heap in huge pages | 10x | 0.78, 0.88, 0.61 | 0.42, 0.53, 0.40 | 13.7, 18.7, 11.2 |
| E: D with the parallel collector and 2 carrier threads | 10x | 0.84, 0.88, 0.59 | 0.40, 0.55, 0.31 | 17.0, 15.4, 10.9 |
| A | 1x | 0.35, 0.31, 0.26 | 0.31, 0.29, 0.23 | 3.2, 3.2, 2.2 |
| C | 1x | 0.29, 0.24, 0.30 | 0.09, 0.07, 0.10 | 2.4, 2.0, 1.9 |
| D | 1x | 0.30, 0.30, 0.22 | 0.09, 0.11, 0.06 | 2.1, 2.0, 1.2 |
| C with `--per-region-reports` | 1x | 0.56, 0.55, 0.48 | 0.23, 0.24, 0.21 | 2.2, 2.2, 1.8 |

C, with H and I below, was release 0.1.0. A's benchmark differs slightly: it kills the owner instead of pausing it, and has no locks older
than 50 ms. Per-region reports are 7.3 MB/s at 1x against 71 KB/s for deltas, and were not run at 10x.

## What each change does
- **Folding recent locks** affects the steady state. The benchmark locks 27 regions in each report, and each was
  detached from its group's timestamp, merged and attached again: about 24 µs, or 1.95 s for 81,000 regions. The agent now
  lowers the closed timestamp to its oldest lock under 300 ms instead. That lock held the minimum there anyway. Reports
  also became three times smaller.
- **Batches in key order** affect the rebuild. One group's regions are scattered over the whole index, so each insertion
  missed the CPU cache. Now the thread that gets the lock merges all waiting reports and inserts their ranges sorted. It
  was measured together with folding; attributing the rebuild column to it is an inference, since a rebuild handles 74
  times more regions than locks.
- **Inline sort keys** followed a profile in which key comparison had 27% of the rebuild's samples. The gain is within the
  variation between runs, so that guess is unconfirmed.
- **JVM options** helped on two VMs and not on the third, and are not defaults.

## What failed
The first batched version understated some ranges. When one group appeared twice in a batch, attaching its queued ranges
recorded displaced ranges after the group had read that list and before it cleared it. The model test failed on 20 of 40
seeds.

## Second round
A Flight Recorder profile split a 10.0 s rebuild at 10x into about 3.5 s of connecting and decoding, 1 s of per-group work,
1.3 s of sorting and 4 s of attaching on one thread. In the steady state, a third of the merge samples were final watermarks,
each merged again with every report for 20 s. Commit dd7ad8f has four changes:

- F: a lazy k-way merge of the groups' sorted lists replaces the parallel sort, and a group's added regions are not sorted again.
- G: a leaf checks its last span before the binary search.
- H: final watermarks of the group's previous report are skipped.
- I: a standby loads the node list and connects before it is elected.

F, G and H were timed on an `Advancer` alone: 6M regions in four batches, then rounds of 3,000 reports with about 660 new final
watermarks each and no other churn. Three alternating runs, JVM sized for 4 processors, 32-core EPYC VM at load average 30-52.

| Variant | First round (s) | Later round, median (ms) |
|---|---|---|
| C | 6.4, 7.1, 6.8 | 48, 48, 43 |
| C with F | 7.5, 7.5, 6.6 | 37, 59, 48 |
| C with G | 6.7, 7.4, 7.7 | 38, 62, 56 |
| C with F, G and H | 7.0, 7.9, 8.0 | 23, 22, 26 |

The whole coordinator was timed with `bench advancer --duration 4s --coordinator-jvm-option=-Xmx2g`, alternating within each
pair. All checkpoints were exact. Such short runs do not measure steady-state CPU.

| Variant | 32-core EPYC VM | Rebuild at 1x (s) | Rebuild at 10x (s) |
|---|---|---|---|
| C | Both scales at once, each pinned to 8 cores | 1.62, 1.56, 1.25 | 12.57, 10.08, 9.30 |
| C with F to I | The same | 1.31, 1.21, 0.95 | 10.72, 12.17, 9.20 |
| C with F to H | Load average 30-87, under the profiler | 0.86, 0.96, 3.16 | not run |
| C with F to I | The same | 0.71, 0.94, 1.65 | 12.41, 14.88 |

**F and G gained nothing and were reverted.** The wrong guess behind F was that one block per group would stay in the CPU cache
and make the merge cheap. In its profile the merge cost more than the attaching, and ran on one thread where the sort had four.
H stays: it halves a later round. I stays on weaker evidence: it won all six pairs at 1x, but the ranges overlap. The shipped
combination, C with H and I, was not timed separately. The rebuild and CPU targets were still missed.

## Third round
Runs are `bench advancer` on one 8-core cloud VM, one run for each value. Runs marked * were under async-profiler, which,
unlike Flight Recorder, shows system calls, the collector and the compiler. The same build varied by up to 1.7x at 1x, so only
large steps are evidence. The alternating comparison of the result is in [performance](performance-0.4.0.md#coordinator).

### Roofline
These are estimates. At 10x the owner receives 4,500 messages a second. A socket read and HTTP/2 framing at 20 µs are 0.09
cores. 1,500 reports with two changed regions each, at about 30 µs of cache misses, are 0.05. Status and publishing add 0.03, so
the floor is about 0.17 cores. A rebuild reads 144 MB and places 6M keys. At 150 ns a region on two threads and 200 ns on one, that
is 1.7 s. The result is about twice the first floor, and two to four times the second.

### What each change gained
Each row adds to the previous one.

| Variant | Cores, 10x | Heap, 10x (MB) | Rebuild, 10x (s) | Rebuild, 1x (s) |
|---|---|---|---|---|
| Release 0.1.0 | 0.73* | 863 | 17.2* | 2.12*, 1.95, 1.21 |
| J: decode on the event loop, merge on one thread | 0.57 | 851 | 14.7 | 1.88 |
| K: packed region sets, attached by a streaming k-way merge | 0.56* | 624 | 15.0* | 1.27* |
| L: one flat iterator per group, and a cursor in the key index | not run | | not run | 0.79 |
| M: packed leaves | not run | | not run | 0.76, 0.73, 0.79 |
| N: a rehearsal on the standby | 0.47* | 488 | 6.7*, 5.7 | 0.65, 0.63, 0.51 |
| O: packed chunks are updated and compared without unpacking | 0.39* | 488 | 6.7* | 0.46 to 0.83 |

- **J.** Wrong guess of the earlier rounds: that merging was the steady cost. It was 13% of the samples. Signaling and waiting on
  condition variables were 16%, and the threads that unblock virtual threads and time their reads 8%: every heartbeat woke a thread
  and reset a timer, and every report handed over a monitor. Now a heartbeat wakes nothing. A 10x flush reaches storage in 0.24 s
  instead of 0.43. The price is that decoding a full state delays other calls on that event loop, and that a backlog makes healthy
  streams look idle. That happened in one 10x run, and is why only 32 streams time out per 200 ms.
- **K** is F again, over one byte array per chunk. It did nothing at 10x: 8 s went to cache misses in 3,000 chains of Guava
  iterators that clipped each region against the group's locks. **L** subtracts the locks from the region set first.
- **M.** With 12M key objects, G1's concurrent marking was 23% of the owner's CPU, and 19% after M, because cycles stayed frequent.
  **O** removed the garbage that started them, which left 7%. On an `Advancer` alone, merging 6M regions took 8.3 s in the release,
  5.2 s after L and 3.4 s after M.
- **N** merges 400,000 generated regions and discards them, and probes storage, which runs the code of a claim. The benchmark counts
  from the claim, so it rewards a slow claim. The owner now logs the time from the start of its term too: 0.91, 0.89 and 1.03 s
  without N, and 0.73, 0.75 and 0.61 s with it, alternating. A standby that subscribes would be faster still, but a term must start
  empty.

### What did not help
| Attempt | Result |
|---|---|
| The C1 compiler only, since compiling is 44% of the CPU in the first minute at 1x | Release: 0.22* cores and 1.54* s at 1x, but 0.73* and 17.2* at 10x. It more than doubled K's merge. |
| C1 with the parallel collector, a larger initial heap and huge pages | Release: 1.62 s at 1x |
| `MinHeapFreeRatio=65`, to avoid concurrent cycles | O: 0.46 cores and 9.2 s |
| Merging at most 256 or 1,024 groups at a time, to stay in the TLB | 7.0 and 6.4 s against 5.7 s. Each pass visits every leaf again. |
| A tournament tree instead of `PriorityQueue` | 0.44-0.54 s against 0.52-0.60 s for a cold merge at 1x, on a loaded machine. Not worth its code. |

## Failover
The lag across an owner's death is the lag at that moment, the 3 s session with up to 0.2 s of ZooKeeper's tick, and the rebuild. At
full size that is up to 3.0 + 3.2 + 1.1 to 2.1 s, which brackets the 7.4 and 7.9 s of the release. Four nodes had almost nothing to
rebuild. With 32 real nodes and 600,000 regions, the faster rebuild took 6.4-6.8 s to 5.5-5.9 s, and the first publish came
0.47-0.88 s into the term. A shorter session was not tried, because it must outlast an election in ZooKeeper itself.

## What remains
- Attaching is on one thread, and is most of a 10x rebuild. Slices of the key space could be built in parallel.
- Heartbeats are two thirds of the benchmark's messages.
- A standby could end the session of an owner whose port refuses connections, which would save up to 3 s after a kill.

## At an interval of 250 ms

The benchmark now names one stored object for every 16 reports, so it includes the owner's checks, and it no longer sends heartbeats that a flushing
agent would not. Each row is one run on an 8-core VM that also hosts the nodes and MinIO. That VM cannot generate four flushes a second at 10x,
so the last column scales the CPU time to that rate.

| Variant | Scale | Cores | Flushes/s | Heap, MB | Rebuild, s | Cores at 4 flushes/s |
|---|---|---|---|---|---|---|
| Former benchmark, profiled | 1x | 0.34 | 4.0 | 67 | 0.44 | 0.34 |
| Former benchmark, profiled | 10x | 0.76 | 3.0 | 489 | 6.5 | 1.0 |
| With object checks | 1x | 0.40 | 4.0 | 72 | 0.78 | 0.40 |
| The same, profiled | 10x | 1.01 | 2.3 | 571 | 9.4 | 1.7 |
| The same | 10x | 0.98 | 2.5 | 569 | 7.9 | 1.6 |
| `-Xms2g` | 10x | 0.85 | 3.2 | 562 | 10.4 | 1.1 |
| The parallel collector and 2 processors | 10x | 0.92 | 1.9 | 580 | 13.9 | 1.9 |
| The parallel collector | 10x | 0.88 | 2.2 | 575 | 6.7 | 1.6 |
| Defaults again, on the two other VMs | 10x | 0.94, 0.98 | 2.1, 2.1 | 580, 559 | 8.3, 11.4 | 1.8, 1.9 |

`-Xms2g` is the only option that may have helped, in one run, and the deployment's coordinators now fix their heap size.
The rows with object checks also have fewer feedback calls (300 a second instead of 500) without a thread for each response. Their gain is within the noise.

**Half a core is missed by a factor of 2 to 4.** The profile is flat: 28% on the event loops, 17% in the state machine, 17% in the collector and 11% in object
checks. A third of the CPU time at 1x is still compilation. The bottleneck is the number of messages: half a core leaves 42 µs for each of 12,000 reports a second, and
the event loop's read and decoding take most of that. One message for each uploader's object would divide the reads by 16. It was not built: a
node reports only after all its earlier segments are stored, which its uploader does not know, so it needs another hop in the lag or a new protocol.
By the profile it would remove about a fifth, so it would not meet the target alone. An interval of 1 s would, by calculation.

`StandbyWarmUp` stays on the evidence of the third round. A new comparison gave the standby only about 24 s in which to warm up. A rebuild at 1x took 1.00, 0.71, 0.87, 0.99, 1.05 and 1.23 s without it, and 1.08, 0.52, 0.91,
0.82, 1.40 and 1.20 s with it, alternating on three VMs: no difference. After 50 s it took 0.44 and 0.78 s. The target is 1 s.

## Why half a core stays out of reach at 250 ms

On a quiet 32-core machine, 3b800679 took 1.18 cores at 10x and about 3.6 flushes a second, with 502 MiB of heap and a rebuild of 3.5 s. That is about 110 µs for each report.
A profile on a busy machine divides it as follows.

| Work | Share | Alternative | Verdict |
|---|---|---|---|
| Event loops: read, HTTP/2, protobuf, delta | 27% | One message for each team | A new protocol, as above |
| State machine, with the merge | 17% | Skip unchanged lists of released regions and segments | At most 3% by the profile |
| S3 requests, nearly all object checks | 13% | One LIST instead of many GETs | It must wait for a tick's last object, and is priced as a PUT |
| Garbage collector | 10% | Retain no segment names after their check | A part of those 10% |
| Compiler | 9% | None: it ends with time | |
| Heap count, status and subscription repair | 6% | Count the heap incrementally | 3% |

These were judged from the profile, and none was built: together they leave about 0.8 cores.

I expected the cost to follow the number of reports, and the flush interval to be the one large lever. **That was wrong, and so is the calculation above.** With
`--flush-interval 1s --duration 20s`, 631bcc43 still took 0.84 cores in one run. The bytes of the reports fell by only a third, so much of the work seems to follow the churn of 1,000
operations a second. Compilation also has a larger share of so short a run.

### Why a longer interval saves so little

Profiles at three intervals refuted the guess about churn. Each is one run at 10x on a busy machine, and each took 1.0–1.1 cores.

| Share of the samples | 250 ms | 1 s | 2 s |
|---|---|---|---|
| Decoding reports, with the changed regions | 9% | 6% | 5% |
| Merging them into the coverage map | 10% | 7% | 6% |
| Object checks | 13% | 13% | 8% |
| Event loops, outside the handler of a report | 25% | 23% | 29% |

At 2 s the event loops were writing requests and reading response headers, which a subscription never needs. These were path probes of 4 KiB. The owner sends one
after a second without a response, and an agent's heartbeat also comes after a second. The benchmark made that worse: it looked for due heartbeats only once a second, which left gaps of two.
It now looks every 50 ms.

With that fixed, I tried a heartbeat of 700 ms, so that no probe is due. Three alternating runs on an idle 32-core VM, with `--flush-interval 2s --duration 40s`:

| Heartbeat | Cores | Rebuild, s |
|---|---|---|
| 1 s | 0.80, 0.74, 0.55 | 5.2, 4.6, 4.5 |
| 700 ms | 0.64, 0.61, 0.65 | 4.7, 3.5, 4.0 |

The difference is within the spread, and the default interval sends no heartbeats under load, so the heartbeat stays at 1 s. Even at 2 s, no run was under half a core.
The coverage map is a tenth of the cost. Reaching the target needs fewer connections and messages, not a faster merge.
