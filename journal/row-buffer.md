# Sorted row buffers, a row cache, and followers that apply in batches

## Problem
Applying entries cost 6.5 times its estimated floor. In a profile of 0.6.0, the apply threads took 116 of a write's 462 µs: 35 in RocksDB's writes, 20 in reading the newest rows, and 4 in looking for rollback records.
62% of those writes and 55% of those reads were one function each, the search of the memtable's skip list, which is a chain of cache misses. An entry has only about 25 writes, so each started with cold caches.

## Options
| Option | Verdict |
|---|---|
| A hash or vector memtable of RocksDB | Not built. Each iterator then copies and sorts the memtable, and reads of old versions use iterators. |
| A large hash table in Java, written as SST files | Not built. Scans need a merging iterator, and the collector copies every row several times. |
| **A 1 MiB hash table for each column family, written in key order** | Chosen. Neighbors share their path through the skip list, and overwritten rows never reach it. A scan first writes the buffer, so the worst case is the old cost. |
| A cache of row objects | Written, and replaced before it ran: by calculation, copying the survivors would take a third of its gain. |
| **A direct-mapped cache in one byte array** | Chosen. It has slots of 256 bytes, and takes at most 1/32 of the heap for all replicas. |
| **The highest start timestamp in `OUTCOMES`** | Chosen. A new transaction is above it, and needs no lookup. |
| **Followers apply up to five entries at once, within 70 ms** | Chosen. They store and acknowledge at once. A heartbeat still delivers the commit index, and a slow leader's entries are too far apart to be deferred. |
| History that expires by whole files | Not built. RocksDB's Java API has no compaction filter and cannot drop a file of level 0, so rows would need a time bucket in their keys. That changes snapshots, moves and digests, for about 11 µs. |

RocksDB has no write-ahead log here, so buffering changes no guarantee: a checkpoint first writes the buffers. No stored format and no command changed, so replicas of 0.6.0 stay equal.

The agent reads the changelog from a snapshot at each flush. That would have emptied every buffer six times a second, so a snapshot now names its tables.

## Measurements
The figures are the apply threads' µs for each write, over three replicas. [The entry on scheduled sends](scheduled-sends.md#measurements) has the method and the totals.

| Code | 0.6.0 in the same runs | Changed |
|---|---|---|
| Row buffer and cache, a837e309 | 86, 82, 81 | 56, 54, 53 |
| Also batched followers and no outcome lookup, 5fa49cf7 | 92, 93, 90 | 47, 47, 46 |
| The same, with a block cache of 1 MiB and write buffers of 16 MiB | 92, 91, 94 | 62, 62, 60 |

The buffer and the cache were not measured apart. Part of the first row's gain only moved: a size estimate also writes the buffers, and took about 6 µs on other threads in a profile.
Batched followers by themselves took 74 µs to 54 in one pair of runs on a shared machine, in which the unchanged threads fell by 7%.

In the last row the data is larger than the block cache and the row cache, but it is in the page cache. Whole nodes took 368, 377 and 354 µs against 428, 428 and 424.
No run had data larger than memory, or lasted until history expired.

## Costs
- The entry that fills a buffer writes about 3,500 ledger rows, and takes that much longer.
- A follower's state is up to four more entries old. It gives older floors when it replaces an unreachable leader, and a new leader first applies them.
- The cache answered a read of a damaged block correctly, so the replica did not notice the damage, and a test failed. A checkpoint now empties the replica's cache. That came after the measurements, whose runs had no checkpoint.
- RocksDB reports a failed disk at the next batch, not at the next entry. The Raft log still reports it at once.
