# Moves between other groups starved the repair after an override

**Found by** a model that retested [the repair of regions](bug-lost-moves.md), which introduced the bug.

**How it showed.** Clients moved four regions among healthy groups, about 550 times a minute. The overridden group served nothing until they stopped.

**Cause.** The repair needs two reads of all groups between which no move begins or ends, and nothing paused the moves.

**Fix.** A node begins no move while `/lossy-overrides` has an unrepaired group. Running moves end once, so a later attempt succeeds. The repair
still compares its two reads, so a node that learns of the override late only delays it.

**Rejected.** Comparing only the moves that overlap the ranges in question. A region that moves during both reads can be absent from both, and its range
would be created empty.

**Cost.** Balancing, `region move` and a restore that spreads its regions wait for the repair, which in turn waits for a leader of every group.

**Test.** `PendingRepairTest.beginsNoMoveUntilTheRepairIsComplete`.
