# Clients send just before the node's entry

## Problem
With 36 clients on three nodes, a message holds about 1.5 operations, as it does at full size. In 0.6.0 a write then cost the nodes about 500 µs and the client 200 µs.
Profiles put half of that into messages and thread switches. A saturated cluster needs only 200 µs for the same work, so most of the cost is that each message wakes a thread whose caches are cold.

An operation also waited twice: for the client's pause between messages, and then for the node's next Raft entry. Neither wait knew of the other.

`tests/benchmarks/write-cost/measure_write_cost.py` reproduces this on any release. It runs skewed payments with a task, and compares the store and the backup with the histories.

## Design
- **A busy node proposes on a fixed schedule, and reports it in each response.** The client holds its operations until an eighth of an interval before the next entry. The two waits overlap,
  and the messages of all clients reach the node together.
- **No clock is shared.** A request carries the client's monotonic time. The node adds the time from that request's arrival to its entry. The result includes the network, the timer's delay and
  the queue of the burst itself, so the clients at the end of a burst move ahead. A wrong estimate costs one interval, and never an answer.
- **Callers that wait for each answer are not held.** The node stops pacing for them, which it can detect only if their operations arrive early. So a client stops holding after eight batches without a late operation.
- **`forget_transaction` waits up to three intervals** for a message that is sent anyway.
- **The sender is a task of the connection's event loop,** not a virtual thread.
- **Timestamps use one stream,** also from the event loop. A unary call cost headers, two timers and a search task. It remains for the search for the leader, and for servers of 0.6.0.
- **Waits share one timer.** A timed wait of a virtual thread wakes the JDK's timer thread when it starts and when it ends. `CoarseTimer` waits without a timeout until 100 ms before the deadline.

## Measurements
All figures are µs of CPU time for each committed write, at 4,000 writes/s from 36 clients whose `client.batch_interval` is 20 ms. The variants of a table ran at the same time on an otherwise idle 32-core EPYC VM,
three times, and nearly filled it. Every run was exact. The warm-up was under a minute, so the JIT compiler still took 45–105 µs on the nodes and 5–70 µs in the client. **The tables omit the compiler's threads.**

The first step, a837e309, had the schedule, the delayed cleanup, the shared timer, a stream that a virtual thread still drove, and the [row buffer](row-buffer.md).

| Nodes | Clients | Node | Client | Commit p50, ms | p99, ms |
|---|---|---|---|---|---|
| 0.6.0 | 0.6.0 | 360, 361, 349 | 240, 229, 200 | 138, 140, 167 | 327, 367, 623 |
| New | 0.6.0 | 348, 350, 358 | 236, 256, 268 | 138, 123, 115 | 339, 313, 275 |
| New | New | 314, 313, 311 | 190, 201, 195 | 105, 90, 90 | 220, 184, 182 |
| New, one schedule for all | New | 312, 316, 313 | 186, 178, 194 | 100, 111, 90 | 216, 291, 177 |
| 0.6.0 | 0.6.0, default 2 ms | 365, 376, 366 | 236, 278, 275 | 134, 84, 86 | 455, 289, 352 |
| New | New, default 2 ms | 312, 318, 315 | 191, 207, 215 | 88, 77, 71 | 267, 195, 167 |

The client's changes by themselves are the difference of the second and third rows: 11% of the nodes' time, and 23% of the client's. They were not measured apart from each other.

The final code is 5fa49cf7. That commit also has other changes since 0.6.0, such as stored locks in nearly every flush. The host took CPU time from this VM, so compare only within the table.

| Release | Node | With the compiler | Client | Placement | Commit p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 0.6.0 | 397, 400, 399 | 470, 461, 459 | 258, 303, 323 | 75, 75, 78 | 133, 111, 104 | 599, 293, 303 |
| Final | 332, 320, 319 | 412, 392, 400 | 221, 221, 227 | 62, 58, 63 | 86, 88, 82 | 186, 261, 168 |
| Final, `store.batch_interval=30ms` | 281, 285, 277 | 370, 370, 380 | 202, 206, 204 | 61, 60, 62 | 107, 109, 104 | 251, 264, 222 |

**The goal was half, and the result is 20% less on the nodes and 27% less in the client.** The longer interval spends the lower latency on another 10%. It is not the default, because clients with
the default pause would then commit later than in 0.6.0.

Thread switches for each write fell from 2.8 to 2.1 on the nodes, and from 3.3 to 1.6 in the client. Moving the timestamps to the event loop took the client's from 2.1 to 1.6. It showed no gain in CPU time
beyond the noise: the virtual threads' time fell, and the event loop's rose.

What remains on the nodes: the server's event loop 86 µs, applying 47, the backup and other background work 57, the log 43, the channels' event loop 25, SOFAJRaft's other threads 31, and the batcher 24.

## What failed, and what was not built
- **Wrong guess: that bursts would bring the event loop near its saturated cost.** It fell by a quarter, from 106 to 82 µs. The number of messages barely falls: a connection has 1.15 operations an interval,
  so most intervals still need a message. Each costs the node about 50 µs in the kernel, Netty and gRPC, and no single layer has a fifth of that.
- **A fixed schedule added entries.** In 0.6.0 the entry that closes a timestamp restarted the interval. Now it was an extra one, six times a second, and the log's threads went from 35 to 40 µs.
  That took back most of the [row buffer's](row-buffer.md) gain. Such a command now joins a scheduled entry that is due within 10 ms, which by calculation avoids half of those entries. The log's threads still took 43 µs against 40,
  so that gain is not proven. Always joining would add 10 ms to the mean lag.
- **One schedule for all nodes** changed neither cost nor latency: 312–316 µs against 311–314 µs. It would also synchronize the bursts of nodes that share a machine, so each node keeps its own phase.
- **Netty's native epoll transport** took about 7% from the event loops, or 2% of a node, in one pair of runs on a shared machine, after scaling by the unchanged threads. It needs a native library in a
  temporary directory that allows execution, and a second path for other platforms. It was not kept. The experiment replaced the three `Nio` classes in `runtime/rpc`.
- **Handling Raft messages on the event loop** would save 4 of about 42 thread switches an entry. SOFAJRaft reads the log's last term under a monitor that the disk thread holds while it writes,
  so a stalled disk would stop every connection of the node. Not built.
- **Feeding the third replica in batches** saved 6–12% in a prototype on 0.6.0. A commit would then wait for one particular follower, and stay on two disks for longer. Not built.
- **Replacing gRPC and SOFAJRaft** with one thread that reads, proposes and answers is what remains of the distance to the floor of 134 µs. It needs its own TLS, relays, flow control and Raft. Not built.
