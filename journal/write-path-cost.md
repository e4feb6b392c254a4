# The write path: batching, and CPU per write

## Problem
At 400,000 writes/s on 400 cores, everything must fit in 1,000 µs a write, with three replicas, the clients and uneven
load. A payment of 4 writes is about 6 operations (measured: 6,090 operations/s at 4,000 writes/s), of which 4 are Raft
commands. The trials in [dependencies.md](dependencies.md) gave 810 µs a record without batching.

## Design
- A token bucket allows one entry per 20 ms, with a burst of 8. A fixed timer would add three waits to every transaction
  of an idle cluster. "Propose when the previous entry commits" has no bound: a faster disk would cost more CPU. Neither
  was built.
- Reads use the next entry as their barrier. That costs no message and needs no lease, but adds one wait to a payment.
- One task completes all submissions of an entry, so a client gets one message per entry.

## The batch interval
`bench lag --nodes 6 --regions 12000 --rate 8000 --churn-per-minute 600 --ramp-up 40s --duration 60s` at acf0c95, pinned
to 8 cores of a 32-core EPYC VM, three alternating runs. That is the target's rate per node. The host took CPU from the
VM during the first run of each.

| Interval | Node cores | Commit p50, ms | Commit p99, ms | Lag p99, s |
|---|---|---|---|---|
| 20 ms (default) | 3.36, 2.79, 2.85 | 126, 62, 63 | 405, 122, 123 | 2.50, 2.15, 2.18 |
| 40 ms | 2.75, 2.63, 2.43 | 124, 114, 114 | 307, 275, 279 | 2.32, 2.26, 2.25 |

Halving the entry rate saves 8% of the median CPU and nearly doubles the commit latency, so 20 ms stays. The guess had
been 20%. The rate per node matters more: 355 µs a write here, and 220 µs with 12 nodes at 50,000 writes/s.

## Where the CPU goes
async-profiler for 30 s on all of 4 nodes at 5,332 writes/s, after 9 minutes of load, at 804967d, on a shared machine at
load average 78. The total was 326 µs a write.

| Part | Share |
|---|---|
| Applying entries, mostly RocksDB lookups and inserts | 24.2% |
| Netty, gRPC and their system calls | 22.0% |
| Raft log and fsync; the rest of SOFAJRaft | 8.5%; 8.5% |
| RocksDB flush and compaction; version garbage collection | 8.0%; 6.5% |
| Thread pools; JIT compiler; JVM garbage collection | 4.4%; 3.9%; 2.1% |
| Gets; batcher and sessions; parsing entries | 2.9%; 2.4%; 1.7% |
| **The running task**: upload, encode, seal, the rest | 0.7% + 0.4% + 0.3% + 0.3% = **1.7%** |
| Appending to the changelog, without its share of RocksDB's write and flush | 0.7% |
| Moves and everything else | 2.7% |

Two planned changes were dropped on this evidence: reusing the leader's parsed commands (a third of 1.7%), and
forwarding operations as raw bytes (part of 2.4%).

## What failed
Measuring the task's cost by pausing and resuming it, in ten pairs of 12 s. The differences ran from -70 to +104 µs a
write, with a mean of +7 µs (1.7%) and a standard error of 19 µs. Other work on the machine moved the cost of a write
between 270 and 560 µs. Only the profile resolves a share this small.
