# A missing segment below a cursor can stall a task for good

**Partly fixed.** Release 0.5.0 documented it as a limit. A model that reviewed the journal and the manual listed it as a bug.

**How it showed.** The owner rejected a node's run or reported lost history, and the checkpoint did not advance.

**Cause.** An owner in another location has moved the cursor past the recorded offset, or the checkpoint has gone back. The node can [upload the hole
again](found-objects.md) only if the store has not truncated it. The owner never looked for the segments, although they were usually in the log.

**Fix.** Before it rejects a run for a hole, the owner reads the footers after the checkpoint, as it does for [release 0.4.0](bug-unchecked-objects-of-0.4.0.md).
On S3, a `checkpoint.json` that goes back alone no longer causes a hole, because its [mirror](bug-late-write-creates-deleted-checkpoint.md) prevails.

**Cost.** The rejection waits for that scan, which grows with the stall.

**What remains.** The task still stalls in two cases.

- The segments are gone, and the store has truncated their records. No copy of those writes exists, so nothing can advance the task.
- The checkpoint has gone back below the store's retention, with its mirror or in a directory. The footers may prove a later time, but the owner does not publish from footers alone. That was not tried.

The task does not fail instead. The owner sees the same storage whether it has lost those objects or shows an old state until the right mount or bucket returns. A failure
is final and releases the backlog, so it would end a backup that could have continued without a gap. Status names the second case, and the backlog limit ends either stall.

**Tests.** `TaskStateMachineTest.scanFindsTheSegmentsBelowACursorThatAnotherOwnerHasMoved` and `CheckpointLossIT` show the fixes, and the simulation now runs the scan.
`TaskStateMachineTest.knownIssueTruncatedHoleNeitherAdvancesNorFailsTheTask` fails as expected.
