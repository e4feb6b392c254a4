# A reused group ID deleted all replicas of a group

**Found by** a model that tested the documented limits.

**How it showed.** The only metadata server restarted on a disk from before three nodes had joined. While those nodes were down, a new group got
one of their IDs, and its leader confirmed the deletion of all three real replicas. It was even enough that the three nodes were still starting.

**Cause.** Placement asked the nodes for the highest ID that they stored. It skipped nodes that did not answer, and took the error of a starting
node for the answer 0. The nodes that did answer stored none of the forgotten groups.

**Fix.** Every node keeps the highest ID that it has seen in the table in its file `max-group-id`, and reports that. An error is no answer.
Placement creates a group only while every live node answers and every group has a leader. A forgotten group got its regions from a known group, so a
majority of that group ran at the time, and one of them now answers.

**Rejected.** IDs from the clock or at random. Operators type them, and `metadata rebuild` recognizes a missing group by the gap in them.
A random identity beside the ID stops the deletion, but leaves two groups with one number.

**Cost.** A new node gets its group only once every group has a leader.

**Second fix.** An ID could still repeat if every answering node had missed the table with it, and an override could then create that group's ranges empty.
Each group now records the highest target of its moves in its replicated state, under protocol version 3. Placement skips that ID, and a repair creates no range while the table lacks it.

**Third fix.** A move before protocol version 3 leaves no such record. But a forgotten group that has rows has keys that no known group holds, so placement creates no group while any key has none.
That needs no record, and delays a new group only during the handoff of a move.

**No fix is possible** for an override in that state. A range that a move of 0.5.0 took to a forgotten group leaves the same trace in its source as one that went to the overridden group in the lost entries: none.
The repair must create the second, and so creates both. The forgotten group's disks keep their rows. `RegionRepairPlanTest.knownIssueCreatesTheRangeOfAGroupThatNoMoveHasRecorded` shows it.

**Tests.** `GroupIdReuseTest`, `ForgottenTargetTest`, `RegionRepairPlanTest.detectsAMoveToAGroupThatTheTableLacks`.
