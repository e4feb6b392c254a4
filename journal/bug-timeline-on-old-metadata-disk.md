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

## Rejected and remaining

Seeding the timeline from the checkpoint is unsafe, because segments beyond it carry lost timestamps. For the same reason the
checkpoint alone is not enough evidence. A check at the owner's claim is too late, since sidecars upload without an owner.
Requiring an entry at the offset would fail healthy tasks, because a segment of a backlog ends between entries.

`backup verify` does not detect revisions that 0.5.0 has already stored twice.

**Still open.** A model that retested the fix combined the old disk with a storage outage of 16 s. The other sidecar opened the stream
before the first one's retried upload landed. The task ran on, and a restore exited 0 with a total of 9,987 instead of 10,000. Left to try:
version records must rise strictly with the timestamp, which holds for any order of uploads.
`SidecarRecoveryTest.knownIssueSegmentWithALostTimestampLandsAfterTheStreamHasOpened` shows the missing check.

## Cost

The task fails, and a new one must be started. Opening a stream takes one listing and a few reads of storage. Such a read counts
as a pending upload, or a sidecar that cannot reach storage would no longer give way.

## Test

`SidecarRecoveryTest.failsTheTaskIfStorageHasATimestampThatTheTimelineHasLost` and `openStreamReadsNothingFromALostTimestamp`.
