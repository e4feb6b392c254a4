# Taking the groups from a node that lacks CPU time

## Problem
[At full size](where-the-time-goes.md#why-the-last-ones-were-last), three of 60 machines lost about half of their CPU time to their hosts, and caused nearly all of the lag's p99.
Two rules already existed, and neither sufficed:

- The [progress rule](slow-nodes.md) waits for a stall of 1 s.
- [Load balancing](load-balancing.md) compares the latency of Raft entries. A node that leads nothing has none, so it looks healthy. It is marked only if the transfer does not even out
  the leader counts. And it stays the uploader of up to 16 nodes.

That profile did not find what returned the leaderships. By reading, it was the churn: `group transfer-leader` without a target chose the preferred leader, and asked it nothing.

## Options
These were compared by reasoning, and only the chosen ones were built.

| Question | Option | Defect |
|---|---|---|
| Which signal? | The duration of a close | Only a leader has it, and it includes the followers and placement |
| | Steal or pressure from `/proc` | Only on Linux. Steal misses a quota and a neighboring process. |
| | **How late a sleeping thread wakes** | It misses a slow disk or link, which the entry latency still covers |
| Who compares? | A node with its followers | The best of two peers is often lucky. When all nodes slow down at once, the first to notice hands off. |
| | **Placement, with the median of one window** | It takes 10 to 15 s |
| How does the checkpoint avoid the node? | Close through another replica | A new protocol, and the node's commits stay slow |
| | **Move its groups, and refuse relays** | The successors lead two groups |

The full-size profile had the signal without naming it: a flush began 1.3 ms after its tick on the median machine, 2.4 ms at the 90th percentile, and 21 ms on the last.
The monitor thread already slept for a second between checks. It now does so in about 20 random steps, and keeps the median of five such seconds, so one pause counts for nothing.

An earlier CPU detector with a fixed limit mistook cold JVMs for faults. This one needs a delay of 6 ms **and** four times the median, twice in a row, in a cluster that has writes and whose median is at most 4 ms.

## Measurements
The first are from four cores of a shared machine.

| Cluster | Wake-up delays, ms | Actions |
|---|---|---|
| Three nodes, 1,500 writes/s, a third of the CPU time idle | 0.1 to 0.5 | None |
| Ten nodes that saturated the cores, with a lag of 2 to 8 s; eight windows | 0.9 to 3.5, at most 1.6 times the median | None, but its 100 writes/s would not have allowed any |
| The three nodes, with the uploader stopped for 60 of every 100 ms | 17 to 24 on that node, 0.1 to 0.4 on the others | One transfer, after 13 s |

In that last run, the median lag of each 5 s was 0.15 s before the fault, 0.17 to 0.20 s until the transfer, and 0.12 to 0.14 s afterwards. The commit p99 went from 0.11 to 0.24 s, and then to 0.09 s.
The transfer itself cost one sample of 0.51 s.

On an otherwise idle VM, release 0.6.0 alternated with commit 3e7c6e7b, on eight cores. Five nodes had 2,000 writes/s and a 160 ms interval, and the uploader was stopped for 100 of every 150 ms.
The 17 s that were measured began 20 s after the fault. Every restore was exact. The new commit also has the [shorter lock age](lock-age.md), which a slow leader makes worth up to 0.14 s.

| | Lag p50, s | Lag p99, s | Commit p99, s |
|---|---|---|---|
| 0.6.0 | 0.37, 0.30, 0.28 | 0.90, 0.67, 0.61 | 0.40, 0.35, 0.24 |
| 3e7c6e7b | 0.16, 0.14, 0.14 | 0.26, 0.27, 0.39 | 0.12, 0.11, 0.13 |

## Limits
- No real steal was tested. The limit of 6 ms comes from the one full-size profile, and a host that takes time in slices much shorter than that stays below it.
- A starved placement leader or owner keeps its role.
- A group stays if both of its followers are starved, and at most a quarter of the nodes are relieved.
- The uploader's senders try it again every 30 s, which costs one refused call on the slow node.
