# A node's resident memory

## Problem

In a [two-hour run](one-second-lag.md#two-hours-on-one-machine) the nodes' resident memory never stopped rising. It ended near the sum of the heap
and RocksDB's budgets, so the run could not tell filling caches from a leak. Nothing exported RocksDB's memory.

## Method

Three nodes had a heap of 384 MiB that was touched at the start, and 48 MiB each of block cache and write buffers. Those fill in three minutes, so later growth is
something else. They ran 1,500 writes a second, 600 splits, merges and moves a minute, leader transfers, a compaction every minute and a retention of 15 minutes.
Each minute recorded the resident size, the collector's log, Native Memory Tracking, `jcmd System.native_heap_info`, RocksDB's properties, threads and descriptors.

Other work kept the 32-core machine at a load average of 100 to 370. That does not change the sizes, but no latency of these runs means anything.

## There was no leak

These are MiB, from the lowest node to the highest, before either change below.

| Minute | 11 | 22 | 34 | 45 | 56 | 67 |
|---|---|---|---|---|---|---|
| Resident | 865–893 | 903–960 | 916–980 | 943–1,004 | 941–1,003 | 942–1,004 |
| The JVM outside its heap | 313–338 | 319–357 | 321–343 | 329–346 | 330–353 | 335–349 |
| RocksDB's cache and memtables | 83–94 | 87–96 | 90–96 | 87–96 | 88–96 | 83–95 |
| Other allocations in use | 22–30 | 13–28 | 23–28 | 12–33 | 24–31 | 25–50 |
| Free, but kept by the allocator | 72–82 | 95–131 | 111–163 | 142–175 | 135–173 | 129–160 |

My first guess, an unclosed RocksDB object, would have shown in the fourth row. Table readers stayed under 1 MiB, and threads at about 110. Descriptors follow the number of SST files.

The earlier run had left out the JVM's own 340 MiB, so its ceiling was above 2,000 MiB and not 1,536. But two things did grow outside every budget, slowly enough to look like a leak.

## Blocks and memtables traded memory

Memtables were charged to the block cache, whose capacity was the sum of both budgets. After a flush, blocks of 4 KiB filled the free share. The next memtable evicted
them in scattered order, and its 64 KiB allocations did not fit in the holes. With budgets of 512 MiB, the allocator held 217–293 MiB free after eight minutes, and that was still rising.

A program that is not committed read and wrote 12 million random keys in three databases, with 128 MiB for each budget. The variants ran once, at the same time.

| Variant | Peak resident growth in the last eighth | CPU time of a write |
|---|---|---|
| One shared capacity | 374 MiB | 24.9 µs |
| Memtable allocations of 4 KiB, like the blocks | 355 MiB | 26.4 µs |
| Memtable allocations of 1 MiB, each mapped separately | 339 MiB | 25.7 µs |
| **Separate budgets** | **269 MiB** | 24.7 µs |

Part of the gain is simply a smaller cache, because blocks no longer borrow from idle write buffers. That cost no CPU time here, where the files were in memory.
The space that is protected for filters is unchanged.

I also tried `-XX:TrimNativeHeapInterval=30000` on the cluster. A trim returned 30–210 MiB, and the node had touched them again before the next one. Trims took
up to 440 ms on the loaded machine, and glibc holds an arena's lock meanwhile. jemalloc was not tried, because every installation would have to supply it.

## Each thread kept a native buffer

Native Memory Tracking showed 26 MiB more than the JVM's metric for direct buffers, and that had taken half an hour to build up. A heap dump showed eight threads that each kept 2.9 MiB.
The JDK copies a file transfer through a native buffer, and by default each thread keeps its largest. On a node with 64 cores and large transactions, that could reach gigabytes.

With `-Djdk.nio.maxCachedBufferSize=1048576`, the difference was 2–3 MiB after four minutes of moving large regions. Without it, a similar run had reached 22–28 MiB.

## After two hours

The first run ended after 121 minutes at 947–1,006 MiB, with a trend of 3 to 5 MiB an hour over its last third. A second run had the separate budgets, but not the
limit on native buffers. It was at 908–935 MiB after 49 and after 61 minutes, and at 910–952 MiB when it was stopped after 73. That is too short to show that it levels off.

## What was not shown

No run had production's budgets of several GiB. The allocator's share in the [sizing table](../docs/deployment.md#memory) is an estimate from these smaller runs.
