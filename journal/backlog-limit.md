# Which task fails at the backlog limit

## Problem
A stalled task must fail before its changelog fills a disk, also when storage and the coordinators are down. A failure
is final, so failing the wrong task is a loss. These options were reasoned through, not measured.

| Rule | Defect |
|---|---|
| Fail a task whose cursor is too far behind | Misses a task whose cursor advances here while another group holds its checkpoint, and a task that never opened its stream. |
| Fail every task when the changelog is too large | One paused task would end the healthy ones. |
| Read each checkpoint from storage | Storage being down is the usual cause. |
| Fail at a percentage of the disk | A disk that something else has filled would fail a healthy task, and free nothing. |

## Decision
The registry records each task's hold: its start time, then its published checkpoint. A node fails a task whose cursor
is over the limit, or whose hold is at the retention timestamp that the oversized group has applied. Comparing with the
applied value makes the failures sequential: the next task is judged only after the previous one's changelog is
truncated. It also keeps a follower that replays an old log from failing anything.

With no coordinator nothing raises the retention timestamp, so the changelog would grow even without a task. A node that
is over the limit therefore raises it too. `BacklogLimitTest` runs with no coordinator and two tasks.

## The limit belongs to the cluster
Each node enforced its own `store.max_backlog_bytes`, so a small value on one machine failed a healthy task for good.

| Option | Verdict |
|---|---|
| The node gives up its leaderships | It still holds the changelog as a follower, and a real backlog would move every group around. |
| The task stores the limit when it starts | One coordinator's wrong value has the same effect, and the limit could not be raised during a stall. |
| Spare a task that keeps up | The next pause of a few seconds would still end it. |
| **Each node publishes its value in its member record, and all enforce the upper median** | Built. It needs no coordinator, and a wrong large value is outvoted too. |

## An oversized reserve
The disk reserve first stayed a matter of each node. `chaos` set one node's to 10^15 bytes and no task failed, so an audit called this a wrong guess.
But a task fails only if it holds an eighth of the reserve, which no backlog does at that value. A reserve just above the free space is the harmful one:
in a test, 16 MiB on one node against 1 MiB on the others failed a task that held 8 MB.

A node now fails tasks by the smaller of its own reserve and the median. The median alone would put a small disk permanently at its reserve. On a local
cluster, one node had a reserve of 500 MB on a disk of 500 MiB, and the others 16 MB. A task that was paused for 40 s with a backlog of 89 MiB resumed.
Restores still use the node's own value, because a refusal loses nothing. `node list` names both overridden settings, in place of a log warning.
