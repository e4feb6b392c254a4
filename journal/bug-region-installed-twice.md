# A repaired target could install a region that it had moved on

**Found by** a model that read [the repair of regions](bug-lost-moves.md). It was not seen on real processes.

**How it would show.** A group installs a region and moves it on, and an override loses both steps. If the source has not finished its move by then,
it sends the region again, which is then in two groups.

**Cause.** The target's memory of the installed move was lost, and the repair looked only at the target's own regions.

**Fix.** The repair finds each released move toward the group that another group's later claim overlaps, and records it as installed. The source then
finishes without an import. Keys of the region that nobody else held were created empty at first, which [lost their rows](bug-superseded-move-erases-rows.md).

**Cost.** One field in `RepairRegions`, under protocol version 3.

**Tests.** `RegionRepairPlanTest.supersedesAnIncomingMoveOnlyIfAnotherGroupHasALaterCopy`, `LostMoveTest.repairedTargetIgnoresASupersededMove`.
