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

## A failover at the limit

The same cluster and 15 tasks, without load. The owner is killed 0.1 s before a flush. With 8 shared cores, 0.3.0 had a maximum lag
of 6.3, 7.6 and 7.8 s: 2.0 s of ordinary lag, 3.1 s for the session to expire, and 1.3-2.7 s for the rebuild. Claims are concurrent.
The rebuild is CPU-bound. On two cores it took 8-9 CPU-seconds of the owner: 3.3 in virtual threads (merging and S3 requests),
1.6 in decoding, 1.7 in garbage collection and 1.2 in compilation. The nodes used 4 more.

The table has the maximum lag in seconds, with all three coordinators on one or two cores that other builds also used. Each new
build alternated with 0.3.0. A star marks a run in which two successors in turn resigned, although nothing was cut off.

| Build | Two cores | One core | Verdict |
|---|---|---|---|
| 0.3.0 | 10.6, 10.3, 11.1 | 36.4\*, 37.0\*, 17.8; 26.4, 40.2\*, 33.3\* | |
| No resignation within 2 s of a node's first report | 9.2, 10.7, 11.2 | 37.2\*, 19.1, 38.0\* | Removed: a starved owner still resigns |
| The same, and a standby warms up by region count | 11.2, 9.7, 8.8 | | Removed: within the noise |
| The same, and merging on platform threads | 11.0, 9.3, 10.2 | | Removed: only the first tasks publish sooner |
| **No resignation for 1 s per 10 MiB of the estimate** | | 20.3, 20.7, 25.4 | Kept |

Two early runs with the warm-up and platform threads (9.5 and 8.8 s) looked like a gain. The nodes' CPU time for the same work
varies from 2.6 to 4.6 s between runs, and the owner's varies with it.

**The rebuild itself is no faster.** It costs about 2.7 us for each region of each task, so 10 s leaves room for 1.8 million per core,
by calculation. A larger heap admits more than that. Only a standby that keeps its own coverage would remove the cost, and a new
owner must start empty.

## Growth after the start

A task over one empty prefix and eight over another, which is then split 2,400 times at 4 KB keys. The coordinators have `-Xmx128m`.

| Build | Result of one run |
|---|---|
| 0.3.0 | The owner ran out of memory before 2,000 regions. Under its successors all eight large tasks stalled with `no_report`, which blamed a healthy node. The small task continued. |
| The owner suspends what exceeds 65% | No process exited. The small task and one large one continued; the others showed `owner_heap`. Removing a task resumed another. |

Failing a task would be final, and pausing it would overwrite the operator's intent. A suspension stores nothing, so a larger heap
ends it. The price is the error of the estimate. Neighboring regions of one group share a span, and with four large tasks 0.3.0 kept
publishing at an estimate of 135% of the heap; three of them would now be suspended.

The first version also suspended a single task at 65%, which helped no other task and stopped one that might have fitted. It also
ranked a paused task like a running one. Now one live task is always kept, and paused tasks are suspended before running ones.

## Counted bytes

The fitted formula is gone. Almost all bytes of a task are in packed arrays, so `Advancer.countHeapBytes` adds their capacities. These are
bytes per region for 300,000 regions in 300 groups, merged in batches of 10 and all at once:

| Length of a region bound | Heap after a full collection | Counted | Counted on a sample of 1,000 | Former estimate |
|---|---|---|---|---|
| 10 | 59, 73 | 58, 71 | 71 | 85 |
| 32 | 138, 164 | 136, 161 | 162 | 184 |
| 100 | 377, 443 | 374, 440 | 443 | 490 |
| 512 | 1,876, 2,139 | 1,863, 2,126 | 2,147 | 2,344 |

The owner counts each task whose coverage is complete. A task has none at `task start`, at the start of a term and while it is suspended. It is
then counted by building the same structures from the sample. Without the sample, a script that starts many tasks would pass every check.

The first version kept the limits of 50% and 65%, and counted every 10 s. In a test that tripled the regions in 15 s, the owner ran out of
memory: the estimate's excess had been part of the margin. The limits are now 45% and 55%, and the interval is 2 s. A count takes 3% of the
owner's CPU time at 6 million regions.

Ranking tasks by their own counts suspended the oldest of several equal tasks in two test runs: it had received the reports of a series of splits
before the others. A tolerance would not help, because the regions can double within one flush interval. Tasks with the same ranges now share the
largest of their counts for the ranking, so age decides between them.

## What remains

- A subscription still counts as a measured 16 KiB, which omits its list of segments.
- The estimate uses the heap of the coordinator that receives the command.
- For a moment after a placement failover, the sample lacks the groups that have not reported yet. A suspended task can then
  resume until the next sample.
