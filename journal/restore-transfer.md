# The floor of a restore, and what did not lower its cost

## Problem

A restore cost 26 CPU-s/GB, and a copy to three replicas 2. The profile blamed the SST build, gRPC and staging, so each was measured alone, warm, on a shared machine.

## Building SST files

One thread, one file of 220,000 real rows, the best of five rounds.

| Variant | CPU-s/GB | Stored size |
|---|---|---|
| **zstd level 1, blocks of 16 KiB** | 4.87 | 0.674 |
| Blocks of 32 KiB; of 64 KiB | 4.48; 4.49 | 0.670 |
| No Bloom filter | 4.66 | 0.668 |
| zstd level -1 | 3.60 | 0.874 |
| LZ4 | 2.78 | 0.898 |
| No compression | 1.79 | 1.118 |

Larger blocks gain 8%, and would double the work of every later point read. LZ4 saves 2.1, and adds a third to the bytes that are sent twice and stored three times.
A table writer in Java could save only part of the last row. Nothing was changed.

## The transfer

One process downloaded a file of 50 MB from itself through the product's classes, and synced it. The figures are CPU-seconds for both ends, for the first GB and for the next three.

| Variant | First GB | Later |
|---|---|---|
| **Unchanged**; two runs | 7.1; 8.8 | 3.3, 2.6, 2.9; 3.3, 3.1, 2.8 |
| HTTP/2 frames of 256 KiB, socket reads and write buffers of 1 MiB | 6.2 | 3.9, 2.7, 3.1 |
| The same with file writes of 512 KiB | 6.0 | 3.9, 3.1, 3.6 |
| Frames of 1 MiB | 7.0 | 3.3, 2.9, 3.1 |

None is a gain. Over 8 GB, system calls took 1.0 CPU-s/GB, the JIT compiler 0.7, copies in user space 0.2, and Netty's zeroing of new buffers 0.2.
A port of its own with `sendfile` would remove the copies, but not under TLS, and would need its own identity checks and relays. It was not built.

## The floor

From these figures, and 2.3 for decoding and hashing, in CPU-s for each GB of keys and values:

| | Portable files | [Images](restore-images.md) |
|---|---|---|
| Decode and build | 7.2 | 0 |
| Read, send twice, write three times and check three times | 2.5 to 3 | 2.5 to 3 |
| Sum | About 10 | About 3 |

So the portable files cannot reach the goal of 8.

## What remains

The CPU-seconds of the threads in a restore of 13.4 GB on 32 virtual cores, in the least disturbed of three runs. They include the start of the processes.

| Threads | Portable files | Images |
|---|---|---|
| Loaders | 183 | 17 |
| JIT compilers | 63 | 69 |
| Event loops | 40 | 46 |
| Reading and writing staged files | 32 | 35 |
| Checking and ingesting files | 17 | 21 |

The loaders took 13.7 CPU-s/GB there, and the checks 1.3 to 1.6, both about twice what they take alone. The likely cause is that busy virtual cores share physical ones; that was not
confirmed. The compilers and the command cost about 5 CPU-s/GB at this size, and nothing at 133 GB a node.

## Idle cores on small machines

On VMs with two cores, a restore kept them only 55% busy. A loader builds a file, and then waits for its sync, two downloads, their syncs and the entry.
A node now runs twice as many loaders, with files of half the size, so that its memory stays the same. The gain was not measured by itself.

## A slow replica restarted the attempt

A restore of 1 TB onto 156 nodes started over twice without any fault: once for a replaced connection, and once for a group that took over 9 s for a file.
The command now repeats that slice, unless a probe finds a lost worker. Loads that fail together share one probe.

## Moves

Four regions of 65 MB were moved to another group and back, five times, on three nodes. A move cost 1.1 CPU-seconds in the first round, where half of them had nothing to do, and
3.5 to 5.7 afterward. RocksDB's compaction was two thirds of that. With LZ4 files the rounds took 5.7 and 4.2, and with zstd 3.5 and 5.0, so that is no gain.
The cause is still [the files that span a region](moves-as-files.md#why-files-are-still-rewritten), and **the goal of 2.5 is still missed**.

## Not done

Every slice still asks every worker for a page of the log, so one slow node delays all loads.
