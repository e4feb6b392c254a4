# The owner published over storage that had gone back within its term

A model that tested the recovery tools restarted MinIO on a copy of its disk that was 10 s old, while every Tidemark process kept running.
`task wait` exited 0 and status was healthy, but no later time could be restored.

**Cause.** After the rejected write, `CheckpointStore` found the owner's own claim and wrote again, with the offsets of segments that no
longer existed. The [earlier fix](bug-reverted-checkpoint-stalls-owner.md) noticed only a checkpoint of an earlier term.

**Fix.** The owner passes the revision of its last applied write, and a lower one takes the same path: it continues only if its segments
still exist, and otherwise starts over with a driver that trusts nothing. It now looks for the last 16 segments from before that write and
the last 16 overall. One segment would miss a short revert, which can keep that segment and lose the later ones.

A model that tested this fix restarted MinIO on a disk from before the task. MinIO [accepted the write](bug-late-write-creates-deleted-checkpoint.md)
to the missing object, so the owner read nothing. On S3, a write that follows the previous one by over a second now first checks that the
object exists, and otherwise looks for the same segments.

**What remains.** Only the compactor's verification notices a loss of segments that leaves `checkpoint.json` as it was. The same holds if
the whole backup is deleted on MinIO between two publishes that are less than a second apart.

**Cost and test.** A busy task makes no further request, and an idle one on S3 one more for each publish. `CheckpointWriterTest` runs each case within a term and across terms.
