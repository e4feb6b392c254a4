# A backlog of over 4,096 segments was uploaded again and again

A model that read the agent suspected it, and a unit test confirmed it. A run ended as soon as its ledger listed 4,096 segments.
After one flush of that size, it ended before the report's upload was acknowledged, and before the owner could record any offset.
The next run began at the same cursor. [Smaller segments](bug-task-buffers-exhaust-node-heap.md) would have made that more likely.

A run with a full ledger now finishes its uploads, and waits while an owner sends feedback. Recorded segments no longer count, so
the same run continues. Without any owner for 30 s it still starts again, which keeps uploads going and the memory bounded, but
stores those records once more.

The test is `OwnerFeedbackTest.backlogThatFillsTheLedgerIsUploadedOnce`.
