# A group that was given up returned and erased committed writes

**Found by** a model that read [the repair without a lost group](bug-lost-group-blocks-repair.md). It was a known issue, and another model then ran it on real processes.

**How it showed.** A region moved while one replica of its source was down, and took 20 writes in its target. The target was given up, and the source continued
from that replica and served the old rows. The target's disk then returned. Its repair erased the region, so that the 20 writes existed nowhere.

**Cause.** The repair erases keys of which another group has a later copy, because a later copy normally descends from the earlier one. A repair that skips a
group raises its own epochs, so its copy is later without descending from the skipped group's.

**Fix.** The record of overrides remembers that a group was skipped until it has been repaired, also across a new override. The leader of such a group first writes the
latest versions and the locks of those keys to a synced file in `conflicts/`, and logs an error. If it cannot write the file, it erases nothing and the repair waits.

**Rejected.**
- Keeping the returned group fenced. Its rows could then not be read at all, and neither could its other regions.
- Letting the returned copy win, or merging by commit timestamp. Transactions have read the other copy meanwhile, so no automatic choice is right.
- Saving in every repair. An ordinary repair erases only ancestors of a live copy, and would then need free disk space for nothing.

**Cost.** One field in `/lossy-overrides`, and a file on one node. Until an operator has merged it, the keys lack the writes in it, as they have since the override.

**Test.** `PendingRepairTest.repairsASkippedGroupOnceItHasALeaderAndSavesTheRowsThatItErases`. `knownIssueKeysHaveTheWritesOfASkippedGroupThatReturns` shows what remains.
