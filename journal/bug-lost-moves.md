# An override lost moves, and a later move erased a healthy region

**Found by** a model that tested the store with `node remove --force`. A model that read the causes added the incomplete import.

**How it showed.** One replica of a group was down while regions moved, and the other two were then removed by force. Afterward:

- A move of an untouched region exited 0, and no group held that region. With an incomplete import under the same number, it would have lacked rows.
- A region that had moved out was in two groups. The old copy won the route, so 50 of 50 keys read wrong.
- A region that had moved in was in no group. It accepted no write, and no new task could publish.

**Cause.** A move was identified by its source and a counter, which the override took back. The target answered the pages of a number that
it had seen with success, so the source erased its rows. And nothing compared the group's regions with those of the others.

**Fix.** All of it needs protocol version 3.

- `BeginMove` carries a fresh timestamp as the lower bound of the sequence.
- Before an override that may lose entries, a survivor records it in `/lossy-overrides`. The group then serves nothing until it is repaired.
- Its leader reads the held and released regions of every group twice, until no move began or ended in between. One command then erases the keys
  of which another group has a later copy, creates the ranges that no group has, and aborts the group's copying moves. Groups take turns, so only one creates a range.
- A source whose target has lost the pre-copy of a released region sends the whole region again.

**Rejected.**
- Erasing the copy with the lower epoch at any time. Splits and aborted moves raise a stale copy's epoch. The comparison is valid only because the group changes nothing between its loss and its repair.
- Erasing the stale copy with a release and a finish. The release would report a final watermark for keys that another group writes, and a checkpoint could pass those writes.
- Letting the target confirm the range and epoch. A partial import has both, and a released move that fails the check cannot be aborted.

**Cost.** After such an override, the group is unavailable until every group has a leader. A move with a pre-copy fetches one more timestamp.

**During an upgrade.** At first, an override before protocol version 3 went ahead without a repair. It now waits until the remaining processes are upgraded, and
`node list` says so. Refusing the removal itself would not do, because the dead nodes' own records hold the version back. A survivor that still runs 0.5.0 does not wait.

A model that retested the fix found more cases:

- [The repair erased a released region](bug-repair-erases-released-region.md).
- [Moves between other groups starved the repair](bug-moves-starve-repair.md).
- [A group that had lost all replicas blocked the repair](bug-lost-group-blocks-repair.md).
- [A region returned with older rows, and no log named it](bug-returned-region-serves-old-rows.md).

**Tests.** `LostMoveTest`, `RegionRepairPlanTest`, `LossyOverrideTest`, `OverrideDuringUpgradeTest`, `RegionMoveTest.resendsRegionWhoseTargetHasLostThePrecopy`.
