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

## On separate machines, in 0.5.0
async-profiler ran on five nodes that shared an 8-core VM, among 30 nodes at 1,333 writes/s each. A write cost 470-530 µs, and the profile is flat: applying entries 24%, the server's event
loop 23%, the Raft log 10%, the compiler 4-9%, and the other Raft threads 16%. Two costs were cut.

- Checking a key's region copied a range at each step of its search. Searching the packed bounds took the check at admission from 2.4% to 1.7%, and gained nothing on the replicas (1.3%, then 1.6%).
- Garbage collection scans the whole history every 30 s, for 2-3% of the CPU. Nodes that had started together scanned together, each with a whole core. It now pauses after each page.
  Without a task, the commit p99 of 10 s periods was 0.18-0.21 s, against 0.22-0.39 s in an earlier run. Other commits lie between those runs.

A task was started and removed three times under that load, with stored locks. The nodes used 20.4, 20.7 and 21.3 cores with it, and 18.6 and 18.9 in the periods between: **11% more**.
The commit p99 was 0.20-0.22 s with it and 0.18-0.20 s without, and 0.26-0.28 s during a base snapshot. No part of that cost is large:

| Part of a task | Share of the node's CPU |
|---|---|
| Reading the changelog, sorting and compressing | 1.2% |
| Waking virtual threads | 1.2% |
| The S3 client | 0.8% |
| Flush loop; combined uploads; reports | 0.7%; 0.5%; 0.4% |
| Watermarks and timestamps | 0.5% |
| 3% more Raft entries, by calculation | 1% |

The other 4-5% were not attributed. Candidates are the event loops' share of the task's RPCs, compilation, and five nodes that flush at the same instant. Most of these costs are per flush, so
a longer flush interval is the control.

## What failed
Huge pages for RocksDB's memtables (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) left the skip lists' share of the profile about the same.

Measuring the task's cost by pausing and resuming it, in ten pairs of 12 s. The differences ran from -70 to +104 µs a
write, with a mean of +7 µs (1.7%) and a standard error of 19 µs. Other work on the machine moved the cost of a write
between 270 and 560 µs. Only the profile resolves a share this small.
