# Snapshots by the size of the log

## Problem

A snapshot a day, each kept, takes 1.1 PB for 35 days at the target. The goal is 350 TB, with a restore that reads at most 1.5
snapshots for the latest time and 3 for any other. At 2:1 compression a snapshot is 20 TB, and the log is 3.46 TB a day, or 121 TB.

## Options

These are mean sizes by arithmetic at 2:1, except for the last row, which is simulated. "Cold" means that all writes go to 2% of the keys.

| Option | Scattered | Cold | What it needs |
|---|---|---|---|
| Daily, all kept | 860 TB | 860 TB | |
| Daily, sharing unchanged files | 860 TB | 160 TB | Reference counts, and a format that stops a 0.4.0 compactor |
| The rule below for each key range | 240 TB | 200 TB | A snapshot time for each range in every reader, and the same format |
| **Build at 0.325 snapshots of log, keep one for each 2** | 252 TB | 252 TB | A size in each window entry |

With scattered writes a file of 128 MiB gets 230,000 writes a day, so sharing saves nothing. Only the last option meets the goal on both
workloads without a new format. It gives up about 90 TB on cold history. The compactors write four times the log, whatever the size of the data.

The ratio was first 0.39, with every fifth snapshot kept. That leaves 15 hours to build one before the latest restore passes 1.5, which needs three
builders. At 0.325 and every sixth there are 24 hours, for 20% more snapshots. A round 0.4 or 1/3 fails: each step is rounded up to a whole log, so
the last step passes 2 and snapshots are kept much closer together.

## Simulation

`bench retention` runs the real schedule, window, manifests and deletion for 58 days on files without content, in a heap of 1.5 GB.

| Compression | Mean | Peak | Peak with thinning and deletion on one thread |
|---|---|---|---|
| 2:1 | 252 TB | 281 TB | 296 TB |
| 1.575:1, the ledger's 127 bytes a write | 323 TB | 367 TB | Not run |

The first estimate ignored how long the checks take. Thinning reads up to 52 TB, twice, and on one thread that delayed the deletion of expired
history by half a day.

**At the ledger's compression the peak misses 350 TB.** Just before the oldest snapshot expires, the bucket holds eight snapshots' worth of log,
four kept snapshots, the newest and the one that replaces it. Keeping snapshots closer together adds a snapshot and saves less than one of log.
Staggering the cycle by key range would bring the peak down to the mean, and needs the third option.

On a three-node cluster, a backup of 100 MB that 0.4.0 had written with a snapshot every 10 s was upgraded under load. The compactor deleted its
four rolling snapshots and went on building and thinning. Five times, four of them in thinned periods, matched the clients' history.

## Checks before a delete

A compacted file with a damaged block and an intact footer did not stop the deletion of its segments. Every replacement is now read in full.
Thinning reads it twice: readers stop using a snapshot when it is retired, and a retired snapshot can never be named again, so the check before
the delete comes too late to keep its times readable. Remembering the first check would halve these reads, but miss damage in the grace period.

A replay state held only the newest report of each run. If a full report was listed before an earlier delta, compaction deleted that delta's
parent, and a published time could no longer be proven. The state now holds the intervals of decoded sequences, and the last report of each.

## Catching up

A backlog is named by the time of its upload, so the proof of each span read all of it: 4,181 reads of 201 segments for an outage of 40 spans.

| Option | Outcome |
|---|---|
| Read only the footers of later segments | Still quadratic in requests. Not built. |
| Always compact up to the checkpoint | Linear, but a week without a compactor becomes one log that cannot resume. Not built. |
| **Extend the next log over what the last proof had to read** | At most 402 reads. Sorted runs of up to 64 GiB bound the disk space. |

Any segment that was listed before its parent also caused a second scan, from the start of the log. Only a gap that is still open now does.

Log compaction remains one process, measured earlier at three times the target's write rate on 8 cores. Two ways to divide it were estimated and not built.
By key range, every process still decodes every segment, so three gain about 2.2 times. By time, each must replay the footers of the spans before its own,
and `backup repair` would take a log that starts after the compacted time as evidence of a later window.

### A day, measured

`bench compact --nodes 1 --regions 100 --rate 100` caught up with 6, 12 and 24 hours of segments in 28, 46 and 74 CPU-seconds, and deleted them in 9, 16 and 28. The day had
345,600 segments and 144 logs. That is linear, with a fixed cost for the compiler.

At the target's shape, `bench compact --duration 1m` took 106 CPU-seconds for 24 million records. Only the proof runs on one thread, and that thread used 6.1 s. So one process is limited to about
3.9 million records a second on any number of cores, ten times the target, and below that it is limited by cores. I did not divide it among processes. The machine was too
loaded to confirm that bound by elapsed time.
