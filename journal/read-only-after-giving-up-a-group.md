# A cluster that gives up a group becomes read-only

**The problem.** A repair that [runs without a lost group](bug-lost-group-blocks-repair.md) cannot know which regions had moved there in the lost entries, so it can keep an
older copy of one. That copy took writes. If the lost group's disks returned, each side had writes that the other lacked. The returned group
[saved its rows to a file](bug-skipped-group-erases-newer-rows.md) and erased them, and the keys lacked acknowledged writes until an operator merged that file by hand.

**Why not merge better.** Transactions have read each copy, so no automatic merge is right. The cause is the write to a copy that may be old. The manual already told
operators to copy what they need and restore into a new cluster, for which they need no write.

## Options

| Option | Verdict |
|---|---|
| Keep the file and the manual merge | Wrong answers until someone reads a log line |
| Make only the overridden groups read-only | Their stale rows would still be read by transactions that write elsewhere |
| Never let a group return | An unmounted disk would cost the whole group |
| **The whole cluster is read-only until the group is repaired** | Chosen |

## Design

- The entry of the skipped group in `/lossy-overrides` has `blocks_writes`. Every node already watches that record, and takes its fences from the same version,
  so no group is unfenced before it is read-only. Nothing new is read or sent at any cluster size.
- A node refuses prewrites, commits, restores and rollbacks. It also refuses splits, merges and moves, because each raises a region's epoch. It still resolves locks, so reads go on.
- The repair no longer raises its epochs. So the lost group's copy stays the later one.
- When that group has a leader again, every overridden group repeats its repair first, and erases its older copies by the ordinary rule. The returned group is repaired last, which ends the read-only state.
- `node remove --force` and `group override` say so before they send their request, and `node list` and each refused write name the group.

**A wrong guess.** Without raised epochs, the returned copy seemed to win always. But a source that lost its release aborts the move and holds the region at the move's epoch, which is
the target's too. Neither was later, and both would have served. A tie now goes to the group that has returned.

**A return that erased nothing.** A model that tested five real nodes brought back one disk of a given-up group of three replicas. The cluster became writable, and a moved region kept
the source's older rows. A group that has lost nodes gets its leader only through another override, which took its entry from skipped to pending directly. Only the transition for a
skipped group with a leader queued the other repairs, and the test had a single replica, which takes that one. The repair of a third group could make the same direct change.
The rule now sits in the one function that every transition calls, so no way out of the skipped state omits it.

**A refusal that left a record.** Only the nodes refused a restore or a rollback, after its command had recorded it. The abort then needed the given-up group, so the command failed
after over 30 s and the record stayed. Both commands now read `/lossy-overrides` first. The nodes keep their check, for an operation that was already running.

**Records of release 0.6.0.** Treating every skipped group as blocking would make a running cluster read-only by its upgrade. And letting such a group win would erase the writes
since it was skipped. So `was_skipped` keeps meaning that writes may have happened. Such a group returns only if it has to erase nothing, and otherwise stays fenced with its files.
A group is given up only under protocol version 4, because a node of 0.6.0 would go on taking writes. Existing conflict files stay, and the manual keeps their format.

## Cost and what remains

The remaining groups of such a cluster take no writes, which they did before. A read of a region that had moved to the lost group still returns older rows, since nothing that survives records the move.

## Tests

`GivenUpGroupTest` moves a region, loses the target's disk and reverts the source's, overrides both, and brings the disk back. `LossyOverridesTest` has the order of repairs and the old record,
`RegionRepairPlanTest` the tie, and `PendingRepairTest` a group that release 0.6.0 skipped.
