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

## The times published before a late PUT
A late PUT is detected, not prevented, so the times that the owner published between the restart and the detection could not be restored.
A list of the segments that count seemed to be needed, which would have changed the format. But the checkpoint already says which history was published: it has each group's lineage.

A reader now omits a segment, before it reads a record, if one of its lineages conflicts with the published one **and has an earlier closed timestamp**. No published time relies on
such a segment. The owner publishes no lineage that conflicts with a report or an earlier publish, and the crashed node's other groups upload again from their cursors.
The other segments of a combined object still count. A proof holds for any subset of the log, so a wrong omission could only refuse a time.

The second condition matters. A segment of the history *after* a published one must still reveal the fork, because another group's later report could otherwise stand in for a missing one.

The checkpoint kept only the last epoch of each lineage, so one more election would have hidden the conflict. For 30 minutes after a leaderless rejoin it now keeps the earlier epochs,
at about 18 bytes each. The watch fails the task within that time, which freezes them. Earlier releases read that checkpoint, and refuse those times as before.

Restarting the read after it has met the fork was rejected: a read that ends at the late segment never meets it, and returns the lost history.

Compaction omits the segment too, so garbage collection can delete it between two searches of the owner. The task then does not fail. By the code, the backup is the same as if
storage had never applied the PUT: it equals the store, but nothing reports the lost commits. This was not run.

A checkpoint that `backup repair` has rebuilt has no lineages, and ends before the fork. `LateSegmentTest`, `PublishAfterRejoinTest` and
`LostDisksIT.timePublishedBeforeALateUploadOfALostCommitRestores` show the fix.

## Other choices
Deleting the late object instead was rejected. It can be a combined object in which another node's segment is valid and has been found, and it is the only copy of the lost commits.

A new owner at first did not continue the watch, because it searched only after its checkpoint. It now watches again if its checkpoint is within 20 minutes after
the last rejoin. It reads the segments that are named up to 20 minutes before that rejoin and were stored after it, with 30 s of tolerance for clocks.
These are also compared with each other, because a group lists an ended epoch only for the history window.

## Cost and tests
After a leaderless rejoin, the first publish waits for one read of each segment since the checkpoint, 64 at a time. That is few
unless the task had stalled while nodes uploaded. The watch lists the same period about 30 times. A new owner within 20 minutes reads about a minute of footers in the background. `LineageRecoveryTest` has both
triggers, and replaces the test of the search for each run's last segment in its exhaustive mode, which is gone.
