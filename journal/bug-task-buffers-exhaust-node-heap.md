# The buffers of several tasks exhausted each node's heap

A model that tested the checkpoint ran six tasks on nodes with 512 MiB, cut off storage while clients wrote 100 MiB, and restored
it with little bandwidth. The leader ran out of memory, then its successor, and the store stopped. Twenty base snapshots did the same
without any fault.

Each task held up to five segments and four snapshot files of 1/32 of the heap each, most of them twice, and 1/16 for relayed
segments. Nothing bounded the sum.

The obvious fix is one semaphore of bytes for the node. But a task whose storage hangs would keep its permits, and delay the
others. `TaskBufferShare` divides the size instead: with N live tasks, an object is sealed at 1/(32 N) of the heap, at most 32 MiB.
All tasks together then hold what one did, and none waits for another.

The cost is smaller backlog segments and snapshot files once N exceeds the heap in GiB. The bound is approximate: an object holds
at least one record, and objects sealed before a task started keep their size until they are uploaded.

The tests are `backlogSegmentsOfAllTasksShareOneLimit` and `snapshotFilesOfAllTasksShareOneLimit` in `BackupAgentTest`.
