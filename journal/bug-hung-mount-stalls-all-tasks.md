# A hung mount under one task stalled all tasks

A model that tested the checkpoint blocked every system call on one `file://` directory. A task on another directory stopped
within 10 s, and every node showed as unreachable.

A file call on a virtual thread occupies its carrier and ignores interrupts. Probes and status reads timed out and started new
calls, until all carriers were blocked.

`BlockingFileCalls` moves the calls of virtual threads to platform threads, at most 64 for each directory. Further callers wait
without a carrier and can be interrupted; beyond 4,096 they fail. There is no timeout, because a large write to a slow mount can take
any time. Each such call costs two thread switches.

The compactor visits its tasks in turn, so one hung task still stopped the maintenance of all. A thread for each task would have multiplied its heap, and a timeout
on a step would have ended snapshots, which take hours. `StepRunner` reads the task's checkpoint, and its keyset, every 15 s while a step runs. If that read hangs for 15 s, it
interrupts the step, counts a failure and skips the task until the read returns. `StepRunnerTest` shows it.

A node or coordinator that reads a keyset from a hung mount still blocks.

`FileObjectStoreTest.hungCallsOccupyNoCarrierOfVirtualThreads` uses a FIFO, whose `open` blocks in the same way.
