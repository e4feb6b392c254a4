# After a fork, a rebuilt checkpoint was one flush too low

A model that tested the recovery procedures let a fork fail a task, deleted `checkpoint.json` and ran `backup repair`. It exited 0 with 597 of 600 keys. The result is final, and the forked store had lost those writes too.

The repair ignored every segment whose name was later than the last time before the fork. A name has the seal time, which is a few milliseconds after the time that the segment proves.

Reading up to the first conflicting segment was proposed, and is unsafe. Another group can have lost entries that it had not uploaded, so its new history shows no conflict, and its first segment would prove a time
with half of a transaction. `ForkBoundary` ends the log at the first segment with a conflict or a new leader, or once every group has reached that time. If reading up to the conflict would prove more, only the
lost checkpoint could tell whether those times were published. The repair then names them and needs `--discard-unreadable`.

After a fork it reads the footers twice. `CheckpointRepairTest.rebuiltCheckpointKeepsTheLastFlushBeforeAFork` and the test after it show both cases.
