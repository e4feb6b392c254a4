# The coordinator at 600,000 and 6 million regions

## Problem
The targets are a rebuild within 1 s at 1x (300 streams, 600,000 regions) and, at 10x, half a core, 2 GB of heap and a
rebuild within 10 s. The first `bench advancer` run at 10x took 1.95 s to process each 2 s flush and 25 s to rebuild.
**The changes below met only the heap target.**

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

C, with H and I below, is the shipped variant. A's benchmark differs slightly: it kills the owner instead of pausing it, and has no locks older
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
combination, C with H and I, was not timed separately. **The rebuild and CPU targets are still missed.**

## What remains
One 10x profile of variant B, on a loaded 32-core machine, split 0.64 cores into 0.33 for subscription and other virtual
threads, 0.17 for the optimizing compiler and 0.10 for the event loop. So the figures include warm-up: with F to I, on the loaded
machine under the profiler, one 20 s run measured 0.75 cores and one 180 s run 0.52. Not tried:

- Packing a chunk of regions into one byte array. A region is five objects now, which the collector copies during a
  rebuild: pauses were 1.9 s of the first 8 s.
- Warming the standby's decode path.
- Building the index's leaves in parallel, one slice of the key space per thread.
- Fewer heartbeats, which are two thirds of the benchmark's messages.
