# Snapshots of any size, and reads in proportion to the question

## Problem

Reading the code against 40 TB and 35 days showed several limits that no run had reached. A manifest was one footer of at most
256 MiB, and its overflow was an exception that status did not show. A new owner reread 1.2M footers. A restore sorted a base snapshot on
local disk inside one RPC, and saved no progress once its range bounds passed 100 KB. `export` kept 100 bytes of heap for each 32 KiB.
One key's month of history downloaded the replay state of 4,320 logs.

Unless a figure is called measured, the options below were compared by calculation.

## The manifest

| Option | Verdict |
|---|---|
| Entries as the records of one block file | Reuses the block index, but one object of 240 MB is still built in the heap. |
| Pages in the order in which files arrive | They double as the owner's progress, but every page spans most keys. |
| **Pages sorted by key, under a root** | Measured for 600,000 files: a root of 33 KB and about 600 pages. |

A manifest of one page keeps the old format, so small backups take no extra request. A compactor may run without a cluster, so it
cannot ask for the protocol version. It takes a combined object in the log as the evidence that 0.4.0 is gone. With
`backup.combined_uploads = false`, its manifests therefore stay unpaged, which is enough for about 160 TB of its larger files.

The owner stores its entries as parts of about 1,000. A new owner still lists the data files, because a part must not vouch for an object
that its own handle has not found. At 1.2M files that is 1,200 listings, 1,200 parts and at most about 1,000 footers, and the names take
about 170 MB while it loads. The manifest is sorted from the parts in passes of 100,000 entries. A lazy merge would read each part once,
but a slow group makes all parts overlap, and so its heap has no bound.

## A base snapshot needs no sort

[An earlier entry](snapshot-restore.md) rejected this because "a base snapshot's files each span the key space". That was wrong. A file's
*span* is wide, but it *covers* one or two regions, and the covered ranges of different files are disjoint. Assigning covered ranges
instead of files removes 430 GB of temporary files and 85 GB of transfers for each node at the target. It also serves a resumed restore,
whose remaining ranges cut through many files. The entries of 0.4.0 lack their covered ranges, so their footers are read first.

Agents wrote a base snapshot of 3.5M keys in 18 files, and their owner was killed after 6. `bench restore` then loaded it into three nodes on a
shared machine, alternating between commit 9d6ee19 and its parent. At this size JIT compilation dominates the CPU time.

| | Sorted | Read from storage |
|---|---|---|
| Seconds | 22.5, 11.0, 13.4 | 16.0, 8.0, 11.3 |
| Of those, reading and sorting | 6.6, 2.4, 3.3 | 0.8, 0.5, 0.8 |
| Node CPU-seconds | 114, 106, 103 | 92, 86, 88 |

The command keeps one map entry for each covered range, roughly 300 MB for 600,000 files. It already holds every route of the target.

## Progress

| Option | Verdict |
|---|---|
| More znodes | Up to 36 MB of per-region data in ZooKeeper. |
| One position for each group | Short for small regions, but 300 groups with 4 KiB keys overflow too. |
| **Save the largest loaded ranges that fit** | Needs a checksum for each range instead of each slice. Loading a range twice was already safe. |

Slices now start in key order across groups, so the gaps between loaded ranges close and few are left out.

## Export

A two-level index would bound the heap, but a full export would still need 40 TB of temporary space and a million open runs. Streaming the
snapshot as a restore does leaves a log of up to twice its size. Sorting one key slice at a time bounds all three. The price is that
damage in a later slice is found after earlier ones are printed.

## Narrow reads

The scanner fetched up to 8 MiB with every footer, which would explain the 16% that a narrow read of large segments took. It now prefetches blocks only
while recent objects have needed them. A fixed rule does not work: a full read of a combined object would take one request for each segment.

These runs used the real reader on a simulated store: manifests for 600,000 snapshot files and 4,320 logs of 190 files, real files where
the read touches them, and 30 ms and 80 MB/s for each request. The JVM had 8 threads on a shared machine; each ran once. They exclude the
segments that are not compacted yet.

| Read | Requests | MB | Seconds |
|---|---|---|---|
| One key's history over 4,320 logs | 12,961 | 895 | 15.5 |
| 1 GB of one tenant, 325 logs after its snapshot | 1,702 | 1,295 | 6.1 |
| The same after 1,667 logs | 8,412 | 2,433 | 12.9 |

That is three requests for each log: its manifest, a footer and a block. Most of the bytes are footers. Merging logs into daily ones would
cut both by 144, but would write the log a second time for a read that already meets its goal.

### Many small segments

Three narrow ranges were exported from a generated log of 88,800 segments in combined objects, 3.6 GB on tmpfs, with 600,000 regions.
The earlier 30 s came from separate objects, and is not directly comparable. The profile showed a key copy and a binary search for each
record, so the filter now walks the sorted block once. The runs alternated on 8 cores of a shared machine.

| Filter | Seconds | CPU-seconds |
|---|---|---|
| A search for each record | 20.8, 15.2, 14.2 | 66, 75, 62 |
| One walk | 13.6, 14.1, 13.1 | 58, 61, 58 |

Each of these segments is one block that spans nearly all keys, so the read still downloads and decompresses the whole log. Smaller blocks
would cost every writer compression, and were not tried. At the target, 20 uncompacted minutes are 16 times this log, which would take
about 3.5 minutes. **A narrow read of the latest time thus misses the goal of one minute; a read up to the compacted time meets it.**
A [later entry](uncompacted-reads.md) measures it.
