# A group that had lost all replicas blocked every repair

**Found by** a model that retested [the repair of regions](bug-lost-moves.md), which introduced the bug.

**How it showed.** Three of five nodes were lost, and with them all of one group. Another group continued from its intact replica by an override,
but never served. Release 0.5.0 served those rows once the lost group's last node had started on an empty disk.

**Cause.** The repair needs the claims of every group, and a group is never deleted.

**Fix.** The repair skips a group if an operator has removed one of its nodes by force and every remaining node reports a replica without a term.
Such a group also does not hold up the order of repairs. The repair still erases only keys of which it has seen a later copy, and it creates no range.

**Rejected.** Skipping a group that merely does not answer. It may hold a later copy of a region, and the overridden group would serve old rows.

**What that left.** If the skipped group's disks returned, a region that had moved to it in the lost entries was in two groups. If the lost group had an
unrepaired override of its own, no move began again. And a group with one replica could not be skipped, because its node cannot be removed.

**Second fix.** The record marks the group as skipped. It is then fenced, and no move or repair waits for it. The repair that skips it raises its own epochs to
a fresh timestamp. If the skipped group gets a leader again, it repairs its regions like any other, and so erases the keys that have been served elsewhere since. It now [saves their rows first](bug-skipped-group-erases-newer-rows.md).

**Undone.** That fix also skipped a group whose only replica reported no term. A model that read it pointed out that an unmounted disk would then
cost the group keys on its return, without any operator's command. A skip needs a forced removal again.

**Third fix.** `group override` is that operator's command for a group with one replica. It records the same loss as a forced removal, so the same rule skips the group once its replica is empty.

**Also rejected.** Giving the group up for good. The cluster only infers the loss, and a disk that was merely not mounted would have cost the whole group.

**Tests.** `PendingRepairTest`, `LostMoveTest.repairRaisesTheEpochsAboveThoseOfLostMoves`.
