# A deposed owner's write creates a deleted checkpoint again

**Partly fixed.** A model that tested the documented limits held one PUT of a paused owner in a gateway, let the standby publish,
deleted `checkpoint.json` and released the PUT. MinIO RELEASE.2025-01-20 ignores `If-Match` on a missing key, so the checkpoint and
the epoch fell. After a removal, the state went back to `running`.

## Fix
Before a removal or `backup close` is acknowledged, `FinalCheckpoint` stores a create-only copy of the removed checkpoint. A reader
that finds any other state in `checkpoint.json` prefers that copy, so the incarnation stays removed at its last time, and no owner
can claim it. The name `final/checkpoint.json` matches the existing bucket policies, so an upgrade needs no new permission. The
audit directory would have matched too, but `backup copy` copies it before the data that the checkpoint needs.

The first version also read the copy under `--as-of`. A model that tested it suspended versioning and removed the task, after which the
unversioned copy made every such read fail. A view of an earlier time now ignores it.

The storage check now sends `If-Match` for a missing key, and `task start` says what to deny if storage accepts it. A refusal would
also refuse the MinIO of `cluster up`.

## Rejected

| Option | Why not |
|---|---|
| A later MinIO | conda-forge has none, and Debian packages no MinIO server. |
| A copy of the object onto itself | It fails on a missing key, but can change only the metadata. |
| A signature that expires | It only bounds the delay, and by two clocks. |
| A multipart upload for each publish, which the successor aborts | A script showed that this fences the write: the late completion got `NoSuchUpload`. But it takes four requests, a median of 73 ms against 18 ms on four servers that shared four busy cores, and two more permissions in every policy. |

## What remains
The delayed write still creates the object. In a task that is not removed, the checkpoint is then lower, though true, until the
owner [claims it again](bug-reverted-checkpoint-stalls-owner.md) at its next write. A paused or failed task makes no such write
until the next command or owner. Release 0.5.0 neither writes nor reads the copy, and the new `backup close`
leaves the stale object as it is, so use the old one to close it for such a reader.

## Cost and tests
On S3, each read of a checkpoint that is not removed takes a second request. An uncontended publish reads nothing.
`TaskCommandsIT.removedTaskStaysRemovedIfAnEarlierCheckpointIsCreatedAgain` shows the fix, and
`S3ObjectStoreTest.knownIssueDelayedReplacementCreatesADeletedObject` what remains.
