# What a write costs one replica

## Problem

Every write is applied on three replicas, and a hot group must carry 20,000 writes/s on one apply
thread: at most 50 µs each. An earlier trial of Raft over RocksDB spent 93 µs per record in RocksDB
over three replicas, before any transaction logic.

## Layout

The usual Percolator layout keeps locks, data and commit records in three column families, with the
timestamp in the key. A write then costs up to four memtable insertions and a seek through every
level. That layout was not built. This one was:

- Locks are in memory, and saved with the Raft snapshot.
- The newest version is under the plain key, so a conflict check is a point lookup with a Bloom filter.
  An insert is one memtable insertion, and an overwrite is two.
- The changelog is one row per Raft entry.
- There is no write-ahead log, since the Raft log is one.
- RocksDB's Java binding cannot run a compaction filter written in Java. Old versions have their own
  column family and carry their expiry, so garbage collection scans only recent overwrites.

The price is that an overwrite copies the old value, and that locks need heap.

## Measurements

`WriteCostBenchmark`: 3 million writes of about 200 bytes in 6,000 skewed regions, half of them
overwrites, one prewrite and one commit operation per key. Figures are CPU microseconds per write,
averaged over the last four of six rounds, on a shared 32-core AMD EPYC VM. Variants in one table ran
at the same time; figures from different tables are not comparable. "Other threads" is mostly flushes
and compactions, plus the JVM's collector.

At a load average of 12, one run each:

| Variant | Apply thread | Other threads |
|---|---|---|
| First version | 11.5 | 6.4 |
| Level 0 compaction at 8 files instead of 4 | 11.5 | 6.6 |
| Universal compaction | 12.2 | 5.8 |
| No changelog at all | 11.6 | 6.7 |

The guess was that compaction settings would be the easy gain. All of these are within the noise,
and neither setting was kept. The cost of appending to the changelog is below what this benchmark
resolves, about 1 µs. Reading it back costs 0.2 µs per write.

A profile of a real follower then showed the lookup at commit to cost nearly as much as the lookup at
prewrite, 8% against 9% of the process. It reads the same row, which the lock protects. At load
averages of 60 to 110, three runs:

| Variant | Apply thread | Other threads |
|---|---|---|
| Two lookups | 20.0, 14.0, 13.8 | 6.5, 5.6, 5.6 |
| **The lock keeps the row** | 16.4, 12.2, 11.8 | 6.5, 6.2, 5.6 |

That is 13% to 18% of the apply thread. The kept rows are capped at 8 MiB per replica.

LZ4 below the base level changed nothing at 3 million writes (586 MB both ways), presumably because
no compaction had yet written to such a level. At 6 million writes, one run:

| Variant | Apply thread | Other threads | Disk |
|---|---|---|---|
| No compression | 12.0 | 6.9 | 910 MB |
| **LZ4 below the base level** | 11.2 | 6.9 | 713 MB |

## Where it stands

A last run, at a load average of 90: apply 9.9, garbage collection 0.8, other threads 4.2. One apply
thread can therefore carry about 100,000 writes/s. Moving a row costs 1.7 µs for export, import and
cleanup together, without compactions.

The profile is flat. Its largest entry is the cache misses of the memtable's skip list, about 10%.
