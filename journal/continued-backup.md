# Continuing a backup after a restore

A new task publishes nothing until its base snapshot is complete, so a restored cluster was unprotected for a time that grew
with its size.

| Option | Verdict |
|---|---|
| Keep writing to the old incarnation | Rejected. The offsets and groups of two clusters do not join, and the old cluster may return. |
| Write a snapshot during the restore | Rejected. It uploads every byte again while the service is down. |
| A child whose base is its parent's state | Chosen. It costs a few small writes, but retention must respect the child. |

The restore creates the child's checkpoint, pins the time in the parent's window, loads the data, registers the child, and only
then lets the ranges serve. Pins, retention and deletion are conditional writes of one object, so one side of any race fails.

The first version checked the task limit only at registration, when `--abort` is already refused, and never checked the heap.
Both checks now precede the load. The child's name is not reserved, so a task that takes it during the restore
[blocks the registration](bug-continued-restore-blocked-by-name.md) until it is removed.

## Time to the first checkpoint

One run each, with three nodes and `file://` storage on one overloaded machine. The last column is the duration of
`task wait --until now` right after the restore. It includes that command's start-up, so it is an upper bound.

| Keys | Data | Restore | First checkpoint |
|---|---|---|---|
| 12,000 | 2.5 MB | 8.1 s | 2.4 s |
| 2,205,640 | 495 MB | 16.8 s | 2.6 s |
