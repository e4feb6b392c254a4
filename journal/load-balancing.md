# Balancing the load

## Problem

At full size, transactions queued behind one or two of 60 machines, at 90% CPU or with 30% steal, while the median machine was at 50%.
There are two causes. The hottest range takes 1.8% of all writes, so its group has about six times the mean. And a machine can be slow
for reasons of its own. The [progress rule](partial-failures.md#a-machine-fails) reacts to neither, because it waits for a stall of a second.

The best possible result is the mean rate in every group, and no commit that waits for the slow machine. A group needs two of three
replicas, so a slow machine that leads nothing is on no commit's path.

## Options

These were compared by reasoning, and only the chosen ones were built.

| Question | Option | Defect |
|---|---|---|
| Which signal shows a slow node? | CPU use or steal | It misses a slow disk or link. An earlier CPU detector mistook cold JVMs for faults. |
| | **The mean latency of its Raft entries, against the median group** | A node that leads nothing has none |
| What relieves it? | Moving its regions | Most writes are spread thinly, so a third of its load is hundreds of regions of 67 MB |
| | **A leader transfer** | The successor leads two groups |
| What keeps the group from returning? | Changing the preferred leader | The fleet planner evens the leader counts again, and may copy a whole group to do so |
| | **The node declines returns for ten minutes** | A node that stays slow leads for about 15 s every 11 minutes |
| What finds a hot range? | A counter for each region | 600,000 counters, and no split key |
| | **64 sampled keys for each group and window** | A range with under about 3% of its group's writes is not seen |

## Why it does not flap

- A condition must hold in three windows of 5 s, and each action discards the windows.
- Thresholds are relative to the other groups, with a floor that idle clusters do not reach.
- A group is hot from 1.5 times the mean, and a target is filled only to 1.25 times. A single hot key fits no target, and stays.
- A range must be written in every window. Appended keys are not, so the planner does not follow them from group to group.
- At most a quarter of the nodes count as overloaded. Near saturation, each successor would otherwise become the next.

`LoadPlannerTest` gives one of 12 groups eight times the rate of the others. On eight seeds, every group is below 1.5 times the mean after
three rounds, and twenty more rounds take no action.

## Wrong guess

The first version took every slow group from a node, and marked the node each time. Under the reference churn a fifth of the nodes lead
two groups, and may be slow only for that reason. They would have lost both. A node now loses one group in a round, and is not marked if
that only evens the leader counts. This was found by reading.

## Measurements

Six 4-core VMs ran 8,000 writes/s and a task. Each figure is from one run. Latencies are the range of the p99 over periods of 10 s.

**Hot groups.** After churn had made the groups uneven, placement moved six ranges out of the hottest within 30 s of the load's start. With even groups
and no fault it took no action in 130 s.

**A throttled machine.** One node was pinned to one core, and stopped for 30 of every 100 ms. It needed half a core.

| | Its entry latency, ms | The others', ms | Commit p99, s | Actions |
|---|---|---|---|---|
| Not throttled | 5 | 4 to 6 | 0.09 to 0.12 | 0 |
| Throttled, balancing off | 10 | 4 to 7 | 0.14 to 0.17 | |
| Throttled, balancing on | 8 to 10 | 4 to 6 | 0.13 to 0.15 | 0 |

**That is below the threshold, so balancing gained nothing.** The wrong guess was that 30% steal alone doubles the latency with a margin. It takes
a machine that also lacks capacity. The threshold was not lowered, because healthy nodes differed by up to 1.6 times in these runs.

**A saturated machine.** On five nodes, one was pinned to one core and stopped for 60 of every 100 ms. This is one run with balancing on, so
it compares before and after.

| | Commit p99, s |
|---|---|
| While it led its group | 0.26 to 0.27 |
| After the transfer, still throttled | 0.14 to 0.15 |

The transfer came after 51 s and not after 15 s. The cause was not traced.
