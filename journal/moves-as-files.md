# Moving large regions as files

## Problem

With regions of 67 MB, churn made 40% of payments fail. A move cost 8.2 CPU-seconds, and each replica wrote it 2.5 times. Its rows went
through the Raft log, the memtable and a flush, as fast as the target took them. The goal was 1.5 CPU-seconds and 1.5 writes.
**That goal is missed.** A move now costs less than half as much, and RocksDB's compaction is most of what is still above the goal.

## Roofline

A region has about 300,000 rows, which zstd reduces to 0.7 of their size. Reading and compressing them takes 0.65 CPU-seconds, and each
replica needs 0.15 to write and check the files. That is 1.1 CPU-seconds and 0.7 writes, before the network and any compaction.

## Design

A page of versions can carry an SST file in place of rows. It uses the restore's builder, log attachment, follower window, disk claims and
ingestion queue. Positions, read offsets and the handoff are unchanged. A file cannot be imported in part, so after a change of leader
it may replace rows with ones that were read later. That is the same as if the import had only reached the start of that page. The
simulation sends such files.

Rows remain for recent writes, outcomes and locks, for upgrades, and for regions under 8 MiB. For those, a file would add several
syncs and a level-0 file to a move that now takes one entry. The threshold was not tuned.

The budget has no latency threshold. The target's leader replicates one file at a time, and pauses as long as it took. Whatever slows
commits down slows files down equally.

## On a cluster

`bench lag --nodes 3 --regions 12 --region-bytes 67000000 --rate 600 --churn-per-minute 0`, with 2 GB heaps, and nine `region move`
commands after three unmeasured ones. The figures are the nodes' totals less their idle rate. The machine was shared, at a load average of about 70.

| | CPU-seconds a move | Of those, RocksDB's threads | Writes on each replica | Duration, with the command's start |
|---|---|---|---|---|
| Rows | 11.2 | 5.2 | 6.1 | 6.5 to 9.4 s |
| Files | 5.1 | 2.1 | 2.7 | 3.1 to 5.2 s |
| Files, second run | 3.7 | 1.3 | 1.9 | 3.4 to 7.4 s |

One run had the reference churn for each node: `--nodes 3 --regions 9 --region-bytes 67000000 --rate 2000 --churn-per-minute 60 --duration 45s`,
at a load average of 144. All 24,926 payments committed, with a p99 of 0.65 s. Lag p99 was 1.08 s, and the restore was exact.
**The run was invalid**: 6 of 18 merges timed out after 30 s, so only 89% of the churn completed. Whether they waited for the budget, for
the overloaded machine or for each other's regions was not determined.

## Why files are still rewritten

A group's regions are scattered, so at each level some file spans the gap that a new region fills. RocksDB then cannot put the region's files
on that level. They enter level 0 and are merged downward, together with the spanning files. Cutting files at region boundaries needs an
`SstPartitioner`, and the Java binding offers only one for fixed prefixes.

A program that is not committed moved 16 regions into one replica that held 17 others between them, with random writes in between. One run each:

| Variant | Writes | Background CPU-seconds of the replica |
|---|---|---|
| Rows | 6.2 | 2.0 |
| Files, each ingested at once | 5.4 | 1.8 |
| **Files, a region's ingested together** | 3.8 | 1.2 |
| The same with table files of 16 MB | 4.4 | 1.5 |
| The same with compaction at 64 level-0 files instead of 4 | 3.1 | 1.1 |
| The same without `level_compaction_dynamic_level_bytes` | 0.7 | 0.1 |

The higher trigger also lets up to 64 flushed files collect in front of every read, so it was not kept. Only the triggers that stall writes
were raised, because one region can add 24 files to level 0.

The last variant meets the goal, because ordinary data never reaches the last level and every moved file fits there. It was not kept, because
nothing would compact that level for 30 days. At the reference churn, 45 MB/s of moved-out regions would stay on each node's disk, and so would deleted
and overwritten rows. It needs its own reclamation: dropping the files of departed ranges once no snapshot reads them, and a rolling
compaction for the rest. That is the way to the goal.

## Wrong guesses

- That ingested files are written once, as in a restore. A restore fills an empty key range of the database.
- The first experiment showed 1.1 writes. Its replica had just been compacted, so the files fitted into an empty level.

## Not measured

Such regions on separate machines or with a node being replaced, the cost of small moves before and after, and the gain of the budget by itself.
