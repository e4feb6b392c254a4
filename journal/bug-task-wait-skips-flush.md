# `task wait` requested no flush before the first publish

A model that tested the checkpoint started a task with a flush interval of 1 h, and moved one region during the base snapshot.
`task wait` timed out with 29 of 30 regions written.

The wait skipped its flush while nothing was published, because a flush was thought not to help a base snapshot. But the owner
learns where a region is only from reports, and the first publish also needs a report past the start time.

The wait now requests a flush about once a second in that phase too, which costs one upload a second for each node while someone
waits. Without a wait, such a snapshot still ends at the next flush. The test is `TaskWaitIT`.
