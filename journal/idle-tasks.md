# An idle task

## Problem

At 250 ms, a task on three idle nodes sent 8 PUTs a second, against 2 in release 0.4.0. A node cannot simply skip empty flushes: the checkpoint
is the minimum of all groups, so one write needs a new watermark from every idle one.

## Options

| Option | Verdict |
|---|---|
| Report an empty flush without an object | A restore proves its time from footers, so it could not reach the published checkpoint. |
| Each idle node slows down by itself | One busy group would see a lag of 2 s. |
| **The owner says when the whole cluster is idle, and wakes all nodes** | Built. It is one flag in the feedback that nodes already receive. |

The cluster is idle once the checkpoint is 2 s past the last report that raised an offset. A node then skips ticks, unless its own changelog has grown.
Its report makes the owner send feedback at once, and the other nodes flush. The flag only affects timing, so a lost one costs at most 2 s.

An uploader used to forget a node after 1.25 s of silence, and would then have lingered for 200 ms at every idle flush. Ticks that all nodes skip no longer count.

## Result

Three nodes and file storage on a shared machine:

| Figure | Measured |
|---|---|
| Log and checkpoint PUTs a second while idle | 0.5 and 0.5 |
| From the first commit after idleness to its checkpoint, eight writes | 0.04 to 0.40 s |
| `task wait --until now` while idle, beyond the time of `task list` | 0.1 to 0.2 s |

The lag of an idle task reads up to 2 s, and across a failure that adds to the stall. A cluster with writes outside the task's ranges is not idle.
