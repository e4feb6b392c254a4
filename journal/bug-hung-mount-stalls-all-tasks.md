# A hung mount under one task stalled all tasks

A model that tested the checkpoint blocked every system call on one `file://` directory. A task on another directory stopped
within 10 s, and every node showed as unreachable.

A file call on a virtual thread occupies its carrier and ignores interrupts. Probes and status reads timed out and started new
calls, until all carriers were blocked.

`BlockingFileCalls` moves the calls of virtual threads to platform threads, at most 64 for each directory. Further callers wait
without a carrier and can be interrupted; beyond 4,096 they fail. There is no timeout, because a large write to a slow mount can take
any time. Each such call costs two thread switches.

Two things still block on a hung mount: reading a keyset from it, and a compactor, which visits its tasks in turn.

`FileObjectStoreTest.hungCallsOccupyNoCarrierOfVirtualThreads` uses a FIFO, whose `open` blocks in the same way.
