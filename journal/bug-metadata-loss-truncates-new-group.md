# After a metadata loss, a new group discarded a paused task's backlog

A model that followed up unconfirmed leads found this.

## How it showed

A task was paused, a node was added, and all metadata was then lost and rebuilt. If the new group's leader ran its retention job before
any node had registered the task again, it truncated its changelog. The resumed task never advanced.

## Cause

Only a stream protected a task that the registry lacked, and a paused task opens none.

## Fix

A leader advances no retention while its node's copy of the tasks has one that the registry lacks without a recorded end. The backlog
limit ends such a task, as it ends one that has a stream.

Opening streams for paused tasks was the alternative. It leaves the same gap between a group's creation and the opening of the stream.

## Cost

None in normal operation. A leader whose node has no copy of the task, because its disk is new, relies on the other nodes to register it
within their 2 s.

## Test

`TaskRecoveryTest.lostTaskKeepsItsHistoryUntilItsNameIsFree`.
