# The owner published over a fork

A model that tested the documented limits returned a group's majority and the metadata to a copy from before an uploaded commit.
The task stayed healthy, and no later time could be restored. It took either of two triggers.

| Trigger | Cause | Fix |
|---|---|---|
| The group had just moved to a leader that never uploaded | The owner read the last segment of each run, which lacked that group. | After a leaderless rejoin it reads every footer after the checkpoint. |
| Storage applied the old leader's PUT after the restart | The owner searched once. | `LateSegmentWatch` repeats the search for 20 minutes, and the task fails. |

Reading each run backward until every group has been seen was not enough: the owner does not know which groups a run had.
Reading everything does not depend on how objects are named, so it also covers several upload teams. Only the longest lineage of
each leader epoch is kept, and a hash of each name.

## What remains
A late PUT is detected, not prevented. The times that the owner published between the restart and the detection stay
unrestorable. Preventing it needs a fence: the checkpoint would record which
segments from before the restart count, and every reader, the compactor and the copier would skip the others before they read a
record. That changes the format, and was not built. `LateSegmentTest` shows the gap as an expected failure.

Deleting the late object instead was rejected. It can be a combined object in which another node's segment is valid and has been found, and it is the only copy of the lost commits.

A new owner at first did not continue the watch, because it searched only after its checkpoint. It now watches again if its checkpoint is within 20 minutes after
the last rejoin. It reads the segments that are named up to 20 minutes before that rejoin and were stored after it, with 30 s of tolerance for clocks.
These are also compared with each other, because a group lists an ended epoch only for the history window.

## Cost and tests
After a leaderless rejoin, the first publish waits for one read of each segment since the checkpoint, 64 at a time. That is few
unless the task had stalled while nodes uploaded. The watch lists the same period about 30 times. A new owner within 20 minutes reads about a minute of footers in the background. `LineageRecoveryTest` has both
triggers, and replaces the test of the search for each run's last segment in its exhaustive mode, which is gone.
