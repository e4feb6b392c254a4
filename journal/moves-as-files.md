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

The budget has no latency threshold. The target group replicates one file at a time, and pauses as long as it took. Whatever slows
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

## On separate machines

Six 4-core VMs held 90 regions of 67 MB, under 8,000 writes/s, 120 churn operations a minute and a task. Their traffic passes through
tunnels that use their cores. Each row is one run of 90 s, on the data that the previous one left. Costs are the nodes' totals less a run
without churn, for each 47 MB of files, which is one whole region.

| Variant | Churn completed | Lag p99, s | Commit p99, s | CPU-seconds | Of those, compaction | Writes on each replica |
|---|---|---|---|---|---|---|
| No churn | | 0.43 | 0.14 | | | |
| One budget for each node | 93% | 0.69 | 0.29 | 7.6 | 4.4 | 3.7 |
| Fixed levels, deleted files, one budget for each group, load balancing | 100% | 0.57 | 0.21 | 4.4 | 0.8 | 1.7 |

The changes of the last row ran together. Only the first two can have changed the compaction.

**The bottleneck is compaction**, which wrote 53 GB for 13 GB of ingested files. Without it a move still costs about 3.4 CPU-seconds on
these VMs, of which reading the rows and building the files is about 1.4. So even a perfect layout would miss the CPU goal. Sending the
source's own table files would remove that part, but the Java binding cannot ingest a file that a database has written.

**The fixed levels were built and reverted.** The commit "Experiment: keep moved files in the last level" has them, with the deletion of
an erased range's files once no snapshot is open. They halve the writes, but each node then used 6.6 to 7.8 GB, against 3.7 GB after the
fill: files of the old layout span several regions, so their erased rows stay. Overwritten rows in the last level would stay for 30 days
too. Twice the disk space is too high a price for a default.

**Merges timed out in queues.** A leader transfer gives a node two groups, which shared its two sending permits and its one budget.
With the budget for each group, moves still waited up to 10 s for a permit, and then took about 4 s. Both limits are now for each group,
with three permits.

## With a dead node

Two runs had the default layout, and killed one of the six nodes under the same load. `store.replacement_delay` was 20 s.

| Permits | Duration | Churn completed | Payments | Lag p50, p99, maximum |
|---|---|---|---|---|
| Two for each node | 180 s | At least 18 timeouts | Invalid | Invalid |
| **Three for each group** | 120 s | 243 of 243 | All 269,850 committed | 0.36, 1.21, 2.41 s |

The first run began while the restarted nodes still replayed their logs and converted the experiment's layout, so it does not isolate the
gain of the permits. In the second, the node's three replicas were rebuilt elsewhere. Earlier churn had raised the region count to about 220,
so its mean region had about 30 MB. The restore of 31 million keys then equalled the clients' histories.

## Faults

`chaos` sets `store.file_move_bytes` to 4 KiB. At 32 KiB none of its regions qualified in a short run. With files of 2 KiB, 363 churn
operations timed out behind the budget, so a file now holds up to 32 KiB. Three minutes of that gave no violation and no failed operation.
Files this small stay inside their log entries, so `chaos` does not cover the log's attachments for moves.

## Not measured

Groups of 133 GB, whose additional levels should raise the writes further, the cost of small moves, and the gain of the budget by itself.
