# A deposed owner's write creates a deleted checkpoint again

A model that tested the documented limits held one PUT of a paused owner in a gateway, let the standby publish,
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

### A task that is not removed
No request to this MinIO both changes an object's content and fails if the object is missing. So the write still lands, and a second object makes it harmless.
Every writer of the checkpoint then stores the same version in `mirror/checkpoint.json`, with its own `If-Match`, and acknowledges only after both. A reader takes the higher revision.
At equal revisions it takes the mirror: a deposed owner's write can have the revision of its successor's claim. That owner cannot change the mirror, whose ETag is stale,
and so learns that it is deposed.

Only an owner creates the mirror, and only under protocol version 3. A coordinator of release 0.5.0 would leave it outdated. Commands maintain one that exists, or a
restored checkpoint could lose a longer retention. A damaged mirror is ignored and replaced, so it is no new single point of failure.

### A deletion of the whole backup
The owner's next write created the checkpoint again, and status stayed healthy. The mirror would return in the same way. So before each publish, the owner checks
an object that none of its writes creates again: the manifest of any snapshot. Without one it stalls, and status names the cause. It can still remove the task.

## Rejected

| Option | Why not |
|---|---|
| A later MinIO | conda-forge has none, and Debian packages no MinIO server. |
| A copy of the object onto itself | It fails on a missing key, but can change only the metadata. |
| A signature that expires | It only bounds the delay, and by two clocks. |
| A multipart upload for each publish, which the successor aborts | A script showed that this fences the write: the late completion got `NoSuchUpload`. But it takes four requests, a median of 73 ms against 18 ms on four servers that shared four busy cores, and two more permissions in every policy. It also fences neither the current owner's write nor a command's, and does not survive the [loss of the object](bug-aborted-put-deletes-checkpoint.md). |
| A second object for each claim only | It misses a delayed write of the current owner, such as a hedge. |

## What remains
`checkpoint.json` itself is still lower until the owner's next write, which misleads release 0.5.0 and a program that reads only that object. So does a removal's stale
object, which only the old `backup close` rewrites. If both objects are deleted, a delayed write can still create an earlier checkpoint.

A reader also sees a version just before it reaches the mirror. If the writer stops in between and the object is deleted, the checkpoint falls by that publish. The original
script stops the standby just after a publish, and showed that in two of four runs on a saturated machine, by 0.25 s and 4 s. Reading only the mirror would move the same gap to a deletion of the mirror, and would refuse
a time that `checkpoint.json` already shows. `CheckpointMirrorTest.knownIssueLossBetweenBothWritesLowersTheCheckpoint` fails as expected.

The original script still fails, with and without a removal, because it reads `checkpoint.json` itself. In a variant that also ran `backup describe` before and after the late PUT, the object fell
by 3.5 s, or by 4.8 s and back to `running`, and the command printed the same state and time as before. After a removal the object stays stale, because no owner writes it again.
The script can also pass by chance, because it holds any PUT whose name ends in `checkpoint.json`, which now includes the mirror's.

No object is left to fence a write or to show the checkpoint if both go back, or if storage ignores the conditions of both writes. `CheckpointMirrorTest` has an expected failure for each,
and shows that one ignored condition is harmless. The `backup close` of release 0.5.0 writes neither copy, which [has its own fix](bug-mirror-undoes-close.md).

## Cost and tests
On S3, a publish takes two PUTs and a GET instead of one PUT. The GET precedes the publish and adds to the lag. The second PUT follows it, and delays only the next one.
A versioned bucket keeps twice as many checkpoint versions. Each read of a checkpoint that is not removed takes three requests.

`CheckpointMirrorTest`, `CheckpointWriterTest` and `CheckpointLossIT` show the fixes, and `TaskCommandsIT.removedTaskStaysRemovedIfAnEarlierCheckpointIsCreatedAgain` that of a removal.
`S3ObjectStoreTest.knownIssueDelayedReplacementCreatesADeletedObject` shows what remains.
