# The owner never claimed a reverted checkpoint again

A model that tested the documented limits put back a `checkpoint.json` of an earlier term. The owner repeated "rejected as
NOT_CLAIMED" until it was restarted, because it claimed only at the start of its term.

The first idea was to replace the task's driver. A new driver knows only the offsets in the old object, while the nodes' cursors
have moved past them, so after any write it would see a hole and stall. The running driver still has the offsets that it found.

They are valid only if the segments still exist, and a bucket can go back as a whole. So `CheckpointWriter` looks for a segment
that it had found before its last write. If that exists, it claims again and continues. Otherwise the driver is replaced, and
trusts nothing. One segment is evidence and not proof: it does not reveal a loss of other objects.

The ordinary publish costs nothing more. `CheckpointWriterTest` has both cases.
