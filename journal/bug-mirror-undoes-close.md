# The mirror undid a `backup close` of release 0.5.0

A model that tested the checkpoint's [mirror](bug-late-write-creates-deleted-checkpoint.md) found this regression before 0.6.0 was released.

**How it showed.** The command of 0.5.0 closed a task of an upgraded cluster, and `checkpoint.json` was then lost. The cluster returned, restored the object from the
mirror, which still said `running`, and published again.

**Cause.** That command writes neither the mirror nor the final copy.

**Fix.** It does write an audit entry, and only after storage has accepted the removal. Whoever restores a lost checkpoint from the mirror now reads the audit log,
and restores it as removed if an entry is a `backup close`. A damaged entry could be that one, so it stops the restore, and the error says to put it back or delete it.

That alone missed an owner that had only been paused. It had the earlier version cached, so it read nothing, and MinIO accepted its write to the missing object.
The owner already looked for the object before a write that follows a pause of over a second. It now also restores a missing one there, so that its write is rejected.

**Rejected.** Reading the audit log with each checkpoint would add a listing to every command and status sample. Never restoring the mirror without an operator would
stall a live task after a [killed writer](bug-aborted-put-deletes-checkpoint.md), and `backup repair` would have the same question.

**What remains.** The command succeeds even if storage refuses its audit entry, and logs a warning. After the loss of `checkpoint.json`, the bucket then equals that of a
task which was never closed, and which must continue. So no owner can tell them apart. A write that was already in flight can also still create the object again.
Closing the incarnation again with 0.6.0 covers both.

**Cost.** One listing, and one GET for each audit entry, only while `checkpoint.json` is missing.

**Tests.** `CheckpointMirrorTest.lossDoesNotUndoACloseOfRelease050` and `CheckpointWriterTest.publishesNothingAfterAClosedCheckpointIsLost`.
`knownIssueLossUndoesAnUnauditedCloseOfRelease050` fails as expected. On real processes with the command of 0.5.0, both a restarted and a paused coordinator
published again before the fix, and neither did after it. Without the close, both continued.
