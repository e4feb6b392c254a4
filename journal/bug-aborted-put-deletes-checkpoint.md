# An aborted PUT deleted `checkpoint.json`

A model that followed up leads from code reading ran four MinIO servers and delayed one drive's rename by 7 s. The owner's
5 s timeout closed the connection, and the object was gone for good. The task never advanced, and no time could be restored,
although every segment was intact.

## Cause
A distributed MinIO undoes a write whose connection closes before every drive has answered. Without versioning, that removes
the previous content too. The client closed the connection at its timeout, on an interrupt and when a store was closed.
`window`, `keys` and the compactor's records are replaced by the same call. And no reader worked without the checkpoint.

## Fix
- `PendingReplacements` runs each `If-Match` PUT on its own thread. The caller still gets an unknown outcome after 5 s, but the
  connection stays open until storage answers or is silent for 2 minutes. A late write was already harmless.
- `backup repair` rebuilds a missing checkpoint at the latest time that the manifests and footers prove. It needs no new object,
  so it works on backups of earlier releases.

The rebuilt object is always `removed`. The lost one held the epoch and the state, so any other choice could let a deposed
owner publish or undo a removal. A live task therefore fails, and must be started again.

A proof is not independent of the checkpoint: it takes each stream's first offset from there, and relies on the owner never
having published a time that mixes both sides of a fork. `LogSurvey` derives both limits from all footers first.

The first version took a child's parent from any pin that named it. After a truncation, a pin that had not been released yet would
have made the child's own first snapshot count as inherited. Only a manifest without files has a parent now.

A model that tested the repair found two more faults in it. It stored a lower checkpoint across a missing segment, and a checkpoint
without the parent if that parent's window was lost too. Both exited 0, and the backup then looked whole. The repair now lists such
omissions, and stores nothing without `--discard-unreadable`. A harmless gap, left by a crash between parallel uploads, also needs that option.

## Rejected

| Option | Why not |
|---|---|
| The owner creates the object again | A deposed owner's delayed create would land as well, and a new owner does not know the last published time. |
| A newer MinIO | conda-forge has none after RELEASE.2025-01-20. |

## A killed writer
The kernel closes the connection of a killed process, which no client code can prevent. So `cluster up` enables versioning on a MinIO
with several servers, which protects `window` and `keys` too.

That was rejected at first, because MinIO keeps all versions of an object in one file, which each publish rewrites. A lifecycle rule that
keeps ten noncurrent versions bounds it. MinIO applies the rule only in its scans. With two PUTs of 1 KB a second on a nearly empty bucket,
the file reached 1.4 MB before a scan trimmed it, after 13 minutes. A larger bucket is scanned less often. A deleted object now takes
space for at least another day. The test is `MinioVersioningIT`.

On any other MinIO, the checkpoint's [mirror](bug-late-write-creates-deleted-checkpoint.md) survives, because the two objects are written one after the other.
The next owner creates the missing one from it. That answers both objections above: the mirror has the last acknowledged version, and prevails over a delayed create.
The test is `CheckpointLossIT.nextOwnerRestoresALostCheckpoint`.

## What remains
Readers fail until an owner writes, or `backup repair` restores the object. At first that command ignored the copies, as a model that tested the mirror found: it
ended a paused task, and stored a lower checkpoint if the newest segments were missing too. `CheckpointLossIT.repairRestoresTheCopyOfAPausedOrRemovedTask` shows the fix.
An unversioned MinIO with several servers can still lose `window` or `keys` to a killed writer. `KilledReplacementTest` shows both, on storage that models this.

## Cost and tests
Each replacement takes one more virtual thread, and closing a store waits up to 2 s for a pending one. `S3ReplacementTest`
watches the socket, and `CheckpointRepairTest` compares the repaired backup with its history.
