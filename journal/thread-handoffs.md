# Fewer thread switches and Raft messages for a write

## Problem
After [scheduled sends](scheduled-sends.md) and the [row buffer](row-buffer.md), a write cost the nodes 80% of what it did in 0.6.0, and the client 73%. The goal is half.
No thread hand-off had been removed. An entry passed through these threads, from a client's message to the answer:

| Replica | Threads, in order |
|---|---|
| Leader | Server loop, proposer, SOFAJRaft's proposal thread, **a pool thread for each follower**, channel loop |
| Each follower | Server loop, **a pool thread**, disk thread, server loop |
| Leader | Channel loop, a pool thread, apply thread, completion thread, server loop |

async-profiler with kernel stacks showed where the time goes in `measure_write_cost.py`, at 605af26a. **The wrong guess was that hand-offs are half of a write.** Sleeping and waking were
16% of the nodes' time and 19% of the client's, and the whole kernel 32% and 39%. No Java method had over 3%. The rest is ordinary code that runs with cold caches, about fifty times a second.

| Node threads | Share | Of which |
|---|---|---|
| Server loop | 28% | Admission 5, parsing 2, socket calls 6, waking 4; the rest is Netty and gRPC |
| Backup and maintenance | 19% | Row buffers and version collection 4, S3 requests 3 |
| Applying | 17% | RocksDB 4, parsing 2, checking regions 2 |
| Raft log | 11% | `fsync` 7 |
| Channel loop; SOFAJRaft's other threads | 7%; 8% | |
| Proposer and completions | 7% | |

## Changes
**The event loops polled.** Netty's NIO loop rounds its timeout to the nearest millisecond, so it called `selectNow` in a loop for the last half millisecond before each timer. Scheduled sends had given
every connection a timer. That was 11% of the client, and by calculation a client of 300 nodes always has a timer that near. `MillisecondEventLoop` rounds up instead. It also stays asleep when another thread
adds a timer after its next wake-up. Timers run up to 1 ms late, which the send schedule measures and corrects.

**The slower follower receives five entries at a time.** This was rejected earlier, because a commit would wait for one particular follower. `AppendBatcher` bounds that:

- It sends the batch when a proposal has taken twice the mean time. The follower that acknowledges first is then the faster one.
- An entry that closes a timestamp, serves a hot key or comes from a group that is not busy goes to both followers at once. So the checkpoint does not wait for a hedge.
- It merges ordinary appends below SOFAJRaft, so followers of 0.6.0 need no change, and to Raft it is a network delay.

The price is that a commit needs the leader's own sync, that a stall costs two more mean latencies, and that the third copy of a commit is up to 100 ms late. If the leader dies, only the faster follower can win.
The slower follower made about 42% as many syncs as before, and not the 20% of full batches, because closes and hedges cut batches short.

**Three hand-offs of an entry are gone.** The proposal thread sends to both followers itself (`GroupExecutor`). A follower's network thread appends a small entry if it gets the node's lock at once and the entry
continues its log in the same term, which needs no disk. For that, the log returns its last entry without the monitor that a stalled write holds.

**The client's cleanup needs no thread** while its first attempts succeed. **Its route index** is one packed array instead of a skip list: with 600,000 routes and cold caches, a lookup takes 1.9 µs instead of 3.4.
Adding one route at random takes 36 µs instead of 19, because a split copies the index.

## Each change's gain
Each row is one run with the profiler, on four cores of a shared 32-core VM whose load moved all costs by 15%. Node figures are therefore scaled so that the apply threads, which barely changed, take 55 µs.
Client figures are scaled by the workload's own threads. All are µs for each write.

| Code | Threads of messages and Raft, on the nodes | Node switches | Client's event loop | Client's virtual threads |
|---|---|---|---|---|
| 605af26a | 189 | 2.20 | 112 | 77 |
| No polling; batches for the slower follower | 173 | 2.01 | 82 | 74 |
| Also fewer hand-offs, the cleanup, the route index, no stream pipelines and no leak tracking | 159 | 1.76 | 85 | 66 |

In the second row, the client's gain is the polling and the nodes' is the batching. The changes of the last row were not measured apart.

The final code, 6ba41761, then ran beside 0.6.0 on a VM of its own, with four cores for each cluster. In the last variant, `HostedGroup.isPaced` returns false. The figures omit the compiler.

| Code | Nodes | Client | Node switches | Commit p50, ms | p99, ms |
|---|---|---|---|---|---|
| 0.6.0 | 365, 354, 347 | 214, 216, 217 | 3.05 | 123, 114, 114 | 304, 244, 235 |
| Final | 257, 256, 276 | 147, 144, 159 | 1.83 | 82, 81, 89 | 165, 198, 211 |
| Without batches for the slower follower | 269, 268 | 144, 147 | 2.05 | 77, 81 | 209, 181 |
| A second round on a less busy VM: with; without those batches | 232; 243 | 138; 138 | 1.90; 2.10 | 77; 74 | 145; 135 |

**The nodes take 73% of 0.6.0's time and the client 68%, so the goal is still missed.** The batches save about 4%, and not the 10% that the profile suggested: a follower's cost also follows the bytes,
and the hedge's timer wakes the channel loop. One of the four runs with them was worse than those without. They cost about 3 ms of latency, and stay because the latency is far below 0.6.0's.

The load of a node matters more than all of this. At 3,333 writes a second for each node, a write took 157 µs, and at 6,667 it took 133, because messages and entries are fuller.

## Faults
`chaos --nodes 3 --rate 1600` ran eleven rounds on four shared cores: hung, empty and old disks, kills, pauses, a partition and power cuts. It found no lost commit or wrong checkpoint.
After a power cut of all three nodes, the cluster **missed the limit of 30 s for its recovery, and so did 605af26a.** The groups elected leaders within 4 s of the restart, and served 18-40 s later.
The probable cause is that nine cold replicas each replayed a log of about 30 MB. That was not profiled.

## What failed, and what was not built
- **Overwriting a zero-filled log with `fdatasync`** took 183-210 µs for a 9 KB append, against 212-257 with `fsync`. That is 2% of a node. With large folios, the kernel wrote 2.7 times as many bytes,
  and 21 times as many if the zeros were written in 256 KiB pieces. `O_DIRECT` with `O_DSYNC` took 174-192 µs, and needs a fallback for other file systems.
- **The cleanup did not reduce the client's thread switches,** which stayed at 1.55 a write. Its wake-ups had shared a burst of responses. The single ones are a payment's start and its two timestamps.
- **Handling acknowledgements on the channel loop** would save 1%. It takes a replicator's lock, which a heartbeat holds while it reads an older entry's term from the disk. A stalled disk would then stop the forced election.
- **Completing on the apply thread** would save 1%, and add the gets to the thread that limits a hot group.
- **Own framing instead of gRPC and HTTP/2** would save about 7% of a node and 12% of the client, by the profile. It needs its own TLS, identities and relays.
- **A hot key that is read** stays at two Raft rounds for each commit. With the delays of [the reproduction](shared-locks.md), its round trips without any round already take 30 ms of the 33 that 30 commits a second allow.
  The successor would have to read its predecessor's value before that commit is durable, and an application could then see a value that never commits.
- **History still expires row by row.** With the default window, the collector reads each row four or five times. No run here lasted until rows expired.
