# The repair after an override erased a released region

**Found by** a model that retested [the repair of regions](bug-lost-moves.md).

**How it showed.** A replica died just before its group logged the end of a move. The region later moved back, and an override then continued from
that replica. The repair reported success, but no group held the range, and no new task could publish.

**Cause.** The surviving log had the region as released, and no group had a later claim, so the repair kept the move. The target had installed that
move before, and acknowledged its pages without an import. The source then erased the only copy.

**Fix.** A group's claims include the incoming moves that it has installed or knows to have ended. The repair cancels a released move that its
target lists, and holds the region again, except for the keys of which another group has a later copy.

**Rejected.** Cancelling every released move, or giving each a fresh sequence. A page of the old sequence can still be in flight and install the
region, which would then have two copies. That a target has installed a move stays true, so the fix has no such race.

**Cost.** Three fields in the claims and one in `RepairRegions`, all under protocol version 3.

**Tests.** `LostMoveTest.repairHoldsAReleasedRegionThatHadReturnedInTheLostEntries`, `RegionRepairPlanTest`.
