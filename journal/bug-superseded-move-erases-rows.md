# A repair created a range empty although the source of a move had its rows

**Found by** a model that read [the fix for a region that was installed twice](bug-region-installed-twice.md), which introduced the bug. Another reproduced it on a cluster in one JVM.

**How it showed.** A source had released a region, and not yet finished the move. The target had installed it and moved a part on, both in entries that an override lost.
The repair created the other part empty, and the source then erased the only copy of its rows.

**Cause.** The repair marked the move as installed, and so treated the whole region as gone from the source.

**Fix.** A released region always counts as claimed. If its target acknowledges the move without an import and some of its keys have no later copy, the repairing group puts the source
ahead of itself in the order of repairs, and stays fenced. The source's repair cancels the move and holds those keys again. The first group then repeats its repair.
The condition is computed from the claims each time, so a crash between the steps changes nothing.

**Rejected.** Importing the region without the part that has moved on. That part could move to the target in between, and block the import for good.

**Cost.** The source serves nothing for the length of one repair.

**Tests.** `PendingRepairTest.sourceOfASupersededMoveKeepsTheRowsThatNoOtherGroupHas`, `RegionRepairPlanTest`. One assertion of the latter had required the empty range.
