# A new task failed for a loss before its start

**Found by** a model that tested the core with disks that go back.

**How it showed.** A group lost entries, and the task failed, as it should. The operator started a new task. A transaction that had been prepared before the loss,
and had lost nothing, then committed. The new task failed too, for a fork 27 s before its start.

**Cause.** A group kept one [dependency](bug-half-transaction-after-short-rollback.md) for each epoch, with the largest index and the latest time taken separately. The late commit named
an intact entry of the old epoch, and so extended the dependency on the lost one past the new task's start.

**Fix.** An earlier entry that is needed for longer stays a dependency of its own. They are merged only after those that end before the task's checkpoint are dropped, so a report still has one for each epoch.

**Cost.** A group holds a few more dependencies while commits arrive out of order.

**Test.** `DependencyTest.lateCommitOfAnIntactPrewriteRevealsNoLossToALaterTask`.
