# A group that had lost all replicas blocked every repair

**Found by** a model that retested [the repair of regions](bug-lost-moves.md), which introduced the bug.

**How it showed.** Three of five nodes were lost, and with them all of one group. Another group continued from its intact replica by an override,
but never served. Release 0.5.0 served those rows once the lost group's last node had started on an empty disk.

**Cause.** The repair needs the claims of every group, and a group is never deleted.

**Fix.** The repair skips a group if an operator has removed one of its nodes by force and every remaining node reports a replica without a term.
Such a group also does not hold up the order of repairs. The repair still erases only keys of which it has seen a later copy, and it creates no range.

**Rejected.** Skipping a group that merely does not answer. It may hold a later copy of a region, and the overridden group would serve old rows.

**Still open.** If the skipped group's disks return after all, a region that had moved to it in the lost entries can be in two groups.
If the lost group has an unrepaired override of its own, no move begins in that cluster again.

**Test.** `PendingRepairTest.skipsAGroupOnlyOnceItHasLostAllReplicasAndCreatesNoRange`.
