# Clients that stopped reading could exhaust a node's memory

Found by a model that read the code for budgets that apply to each user of a resource, and not to the process. No run has shown the crash.

## Cause
Each client stream could hold a sixteenth of the heap in unsent results, so sixteen paused scanning clients could hold all of it.

## Fix
The streams of a node also share a budget of an eighth of the heap. Beyond it, a stream accepts reads only while it has less than 1 MiB unsent.
A plain shared semaphore was rejected: the stalled clients would have taken it all, and stopped the reads of the healthy ones.

## Cost
Two atomic additions for each response message. Each stalled stream can still hold one message or scan page.

## Test
`KvSessionTest.stalledClientsShareOneBudgetAndLeaveRoomForOthers`.
