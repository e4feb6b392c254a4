# What a flush costs a node

**The target of 15 µs for each write is missed.** At 1,333 writes a second and a 160 ms interval, it allows a node 3.2 ms for each flush. Release 0.6.0 took 11 ms, or 55 µs a write.

## Profile
Three nodes on four cores of a shared machine had 1,500 writes/s, four minutes after their start. async-profiler sampled them for 20 s with a task, and 20 s with it paused. This is one pair of runs,
after [the refreshes of timestamps](lock-age.md) had become rare, and before the change below.

| Part | CPU ms for each flush of a node |
|---|---|
| Sealing 80 records: reading 0.4, encoding 0.4, the report 0.3, and the thread's own wake-up | 1.7 |
| The S3 SDK: 3.2 ms for each PUT, shared by three nodes here and by 17 at full size | 1.1 |
| The relay, on both nodes, and the RPC threads | 1.1 |
| The compiler | 0.8 |
| The scheduler of virtual threads | 0.8 |
| Sending the report, of which 0.2 is the status | 0.6 |
| The close, without its Raft entry | 0.5 |
| **Sum** | **6.6** |

That would be about 5.7 ms at full size, or 27 µs a write. The difference of the two totals was 5.7 ms, but it includes the collection of old versions, and Raft threads that were busier without the task.

No part dominates, and almost none follows the records. Each runs six times a second, so its caches are cold and the optimizing compiler reaches it only after a quarter of an hour or more.

## What was tried
The flush thread now closes a single group and seals by itself, which removes two hand-offs and an executor. The upload group is computed once a second, and not from the whole member list twice in each flush.

**No gain could be measured.** Idle clusters of three nodes ran side by side with a 160 ms interval and a directory for storage. An idle group needs a Raft entry of its own for each flush, so these figures are higher.

| Build | CPU ms for each flush, task minus paused: last two periods of each run |
|---|---|
| Before the work on the lag | 11.6, 11.6 |
| An intermediate build, without this change | 8.1, 8.1; in the second run 11.4, 10.6 |
| The final build without this change | 13.4, 12.0 |
| The final build | 10.8, 10.6; in the second run 12.1, 11.1 |

One build differs from itself by 3 ms between runs. The change stays because it is less code, and because the member list costs more at 1,000 nodes.

Caching the status that accompanies each report would save 0.2 ms. It was rejected, because the owner judges stalled nodes by it.

## What would reach the target
Only fewer flushes. A 320 ms interval halves the cost and adds 0.16 s to the lag's p99, and the lag matters more. A task's `--flush-interval` makes that trade.
