# The cost of a Raft entry

## Problem
Three hundred nodes share a machine in tests, a group commits about 50 entries/s under load, and restore sends SST files
of several MB through the log. Threads, CPU per entry and CPU per byte all matter.

## Method
A throwaway harness ran three replicas with an empty state machine in one JVM, over loopback gRPC with fsync. CPU is the
whole process, so it covers all three replicas. The 32-core VM was shared, at load averages of 45 to 110: compare only
alternating runs.

## Log storage
C1 compiler only, three alternating runs each.

| Log | 10 KB at 50/s, CPU per entry | 4 MB entries, CPU per byte | 4 MB entries, bytes written per byte |
|---|---|---|---|
| SOFAJRaft's RocksDB log, default options | 5.5, 5.2, 6.1 ms | 15.4, 15.4, 27.6 ns | 1.71, 1.55, 1.69 |
| Append-only segment files (chosen) | 4.6, 4.6, 4.7 ms | 12.0, 9.4, 14.0 ns | 0.98, 0.99, 1.02 |

By itself the file log saves about 16% per small entry and 22% per byte (medians). That is less than expected, because
system calls and wake-ups dominate. It also needs no memtables, and it can cut a damaged tail.

## Where a small entry goes
10 KB at 50/s after 40,000 warm-up entries with C2, from each thread's scheduler statistics:

| Threads | CPU per entry | Times scheduled |
|---|---|---|
| Three disk threads (write, fsync) | 893 µs | 18.2 |
| gRPC event loop (four messages) | 562 µs | 5.6 |
| Request and response handlers | 224 µs | 4.8 |
| Replicators | 200 µs | 2.2 |
| Apply threads | 88 µs | 3.0 |
| Proposal queue | 60 µs | 1.5 |

That is 2.0 ms, or a tenth of a core per node at 50 entries/s. With C1 only, the same threads used 3.4 ms. The floor is
three fsyncs, about 0.75 ms. The effective control is the number of entries, which `store.batch_interval` sets.

Tried on a bare file, 10 KB a write, two runs, and not adopted:

| Sync | CPU per write |
|---|---|
| Append, `fsync` (in use) | 261, 250 µs |
| Append, `fdatasync` | 271, 312 µs |
| `fallocate`, `fdatasync` | 231, 205 µs |
| Zero-filled file, `fdatasync`, not counting the fill | 200, 184 µs |

The best saves a tenth of an entry's cost and doubles the bytes written. This ext4 had no journal; the gain may be larger
with one. Handling requests on the event loop could save at most the 224 µs above, and was not tried: the node's lock is
held across an fsync during elections, which would stall every connection of the process.

## Library defaults
| Default | Effect | Change |
|---|---|---|
| No limit on unapplied entries in memory | A follower with a slow state machine, 300 MB behind, ran a 200 MB heap out of memory | Limited to a twelfth of the heap, at least 24 MiB. The same run finishes in 16.9 s, of which 15 s is the state machine. |
| Snapshot chunks of 128 KiB, in a buffer that grows 1 KiB at a time | 256 MiB took 6.6, 5.0, 7.5 s and 9.0-9.2 CPU-seconds | 1 MiB chunks, allocated once: 2.9, 2.6, 3.1 s and 4.4-6.5 CPU-seconds. The two parts were not measured separately. |
| A synchronous ping under the node's lock; a 1 kHz timer for reads; up to 256 recycled buffers a thread | Read in the source, not measured | Avoided |
| A `SIGUSR2` handler | Flight Recorder got 15 samples in 7 s | `_JAVA_SR_SIGNUM=40` when profiling: 114 samples |

## A wrong guess
SOFAJRaft reorders responses by sequence number, so handling them on an unordered pool looked safe. But its reorder
buffer has the size of the in-flight limit, which had been cut from 256 to 4 to bound memory. One descheduled callback
overflowed it and reset the replicator: 13 times in a 6-minute run at 4,000 writes/s. Responses now run in order per peer.
