# After an old metadata disk, etcd revisions were stored twice

Found by a model that tested the etcd adapter. The single metadata server returned with an earlier copy of its disk. The task
continued, `backup changes` listed 45 commits for 25 transactions, and a restore gave a state that etcd never had.

## Cause

The timeline is only on the metadata servers. The old one gave the later revisions new timestamps, and the sidecar uploaded them
again on top of the newer state. The offsets had no hole, so nothing objected.

## Fix

An offset is the timestamp of a version. Before a sidecar opens a stream, it reads `checkpoint.json` and the last segment of each
run since the checkpoint, and fails the task unless the timeline has a version at exactly each of their offsets. The checkpoint's
time must also be closed, without a later version below it. An open stream checks the offset of each read, for a sidecar that
outlives the loss. No format changes, so backups of 0.5.0 are checked too.

## Rejected

Seeding the timeline from the checkpoint is unsafe, because segments beyond it carry lost timestamps. For the same reason the
checkpoint alone is not enough evidence. A check at the owner's claim is too late, since sidecars upload without an owner.
Requiring an entry at the offset would fail healthy tasks, because a segment of a backlog ends between entries.

## A late segment

A model that retested the fix combined the old disk with a storage outage of 16 s. The other sidecar opened the stream before the
first one's retried upload landed. The task ran on, and a restore exited 0 with a total of 9,987 instead of 10,000. No check of
storage can see an upload that has not arrived, so there are two more parts.

- Each sidecar, also a standby, remembers the highest offset that it has read, and fails the tasks if the timeline loses it.
- That sidecar can die with its request in flight, so readers check too. `VersionHistory` refuses a time unless the last copies of the
  version records up to it are in order. After a gap in the versions it looks for later copies, because the second of two parallel
  uploads can land alone. This also covers what 0.5.0 has stored. `backup verify` and `backup changes` report any repetition.

The check at the open also skipped a run whose last segment was damaged. It now reads the last intact one.

Requiring strictly rising versions in every reader was rejected: the state is correct again once the repetition has caught up, and
`latest`, compaction and copies would have failed for good. Reporting timeline entries as a lineage has the same effect, and a fork's
last valid time would still admit the segment that landed alone. A write-ahead object for each flush would double the requests.

If the version records are damaged or need a deleted key, a read that does not select them goes on with a warning, so that damage does not spread to them.

## Cost

The task fails, and a new one must be started. Opening a stream takes one listing and a few reads of storage. Such a read counts
as a pending upload, or a sidecar that cannot reach storage would no longer give way. A read of an etcd backup scans the version
records since the snapshot once more.

## Test

`SidecarRecoveryTest.failsTheTaskIfStorageHasATimestampThatTheTimelineHasLost`, `openStreamReadsNothingFromALostTimestamp`,
`failsTheTaskIfTheTimelineLosesAnOffsetThatAStandbyHasRead` and `damagedLastSegmentDoesNotHideALostTimestamp`; `VersionHistoryTest`.
`SidecarRecoveryTest.knownIssueSegmentWithALostTimestampLandsAfterTheStreamHasOpened` shows that the late upload of a dead sidecar fails no task.
