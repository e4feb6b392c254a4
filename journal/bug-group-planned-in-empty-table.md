# Placement added a group to a table that had been lost

Found when `MetadataRebuildTest` timed out in a full test run: the rebuild reported four groups instead of three.

**Cause.** Placement took "no node leads a group" for "not initialized". After a loss of the table, nodes that keep running still lead theirs. The
guard that every group has a leader holds for an empty table. By reading, the table that results disables the refusal of `cluster initialize`, which
could then create the key space twice, and the checks of `metadata rebuild` for a missing group.

**Wrong guess.** The test was first blamed for its artificial state, and changed to accept the fourth group. A model that had to check that change showed
how a real cluster gets there, and the test was restored.

**Fix.** Placement plans nothing for an empty table.

**Cost.** None.

**Test.** `FleetPlannerTest.createsNoGroupInAnEmptyTableWhileNodesStillLeadGroups`.
