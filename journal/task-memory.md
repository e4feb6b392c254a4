# Many tasks and the owner's heap

## Problem

Each task has its own reports and coverage map on the owner, and the registry admitted 256 tasks. With five nodes, 200,000
regions and `-Xmx512m`, each task over all keys added 12.3 MiB of live heap. The 36th had not published after 30 s, and all three
coordinators had resigned: see [ownership](checkpoint-ownership.md#an-overloaded-owner-looks-cut-off).

## Measurements

An `Advancer` alone, with 300,000 regions assigned to 300 groups in turn, after a full collection. The map is smaller when
reports arrive in batches of 10, and larger when they arrive at once, because insertion in key order leaves every leaf half empty.

| Length of a region bound | Reports, bytes per region | Map, bytes per region | Estimate of both |
|---|---|---|---|
| 10 | 31 | 29-43 | 85 |
| 32 | 75 | 61-90 | 184 |
| 128 | 270 | 201-291 | 616 |
| 512 | 1,059 | 761-1,095 | 2,344 |

`bench advancer` with 4,000 regions had 22.8 MB of live heap at 100 nodes and 54.6 MB at 2,000: 16 KiB a node, twice the first
guess. That includes the connection, which tasks share, so it overstates each further task.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Trim the leaves | At most a quarter less, by arithmetic. 256 tasks at 600,000 regions would still need over 8 GB. |
| Share region sets between tasks | A report of one incarnation would affect the state of another, which the fencing argument excludes. |
| A fixed task count | The cost of a region varies 30-fold in the table above, and a task of one prefix costs almost nothing. |
| Compare the owner's heap use with a threshold | A task costs nothing until its reports arrive, so a script that starts many passes the check. |
| Estimate every task from a sample of the regions | It needs one call to placement, and is a pure function that runs inside the registry's compare-and-set. |

The sample is random. Every 600th region of groups with 2,000 regions each would hit only ten positions in the key space.

## Result

One run each on the cluster above, on 12 cores that other builds were using.

| Tasks are started | Admitted | Refusal took | Live heap | Maximum lag across a kill of the owner |
|---|---|---|---|---|
| Each after the previous one has published | 15 | 0.14 s | 207 MiB | 13.7 s |
| Without waiting | 15 | 0.40 s | 223 MiB | 7.9 s |

A successor rebuilds all tasks at once, here 3 million regions, so a failover at the limit can miss the 10 s target. In the second
run one coordinator resigned although nothing was cut off.

Reading found that a base snapshot also kept every pending region as objects, twice, for the duration of a scan. It now keeps
none. That change was not measured by itself.

## What remains

- Splits after the start are not checked. The other half of the heap is their only margin.
- The estimate uses the heap of the coordinator that receives the command.
- For a moment after a placement failover, the sample lacks the groups that have not reported yet.
