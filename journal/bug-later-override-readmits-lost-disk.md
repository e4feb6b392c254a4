# A later override readmitted a disk that had been declared lost

**Found by** a model that tested the operator's tools, in 2 of 2 runs, from a lead of an earlier tester.

**How it showed.** `group override` declared the disk of a group's only replica lost. The group grew to three nodes, and the two new ones were removed
by force. The first node then restarted on the lost disk. It led at once, and 50 of 50 later writes were gone.

**Cause.** A group has one override record, and it named its survivors by node. The second override named the node, and so replaced the
[record that had excluded its other disk](bug-sole-voter-old-disk.md). The same holds without `group override`: a node is excluded, joins again, survives
a second override, and then starts on its first disk.

**Fix.** Each override keeps, for each survivor, the number of the last override that excluded it. A disk with a lower number stays excluded.
One number for the whole group would have been simpler, but would exclude the survivors of the earlier override, whose disks have no number.

**Cost.** `/lossy-overrides` and its copies on the nodes have the field `min_numbers_by_survivor`. That record is new in 0.6.0.

**Tests.** `RebuiltLayoutTest.omitsAnExcludedDiskOfANodeThatSurvivedLaterOverrides` failed without the fix. `OnlyReplicaOverrideTest` has the restart.
