# `metadata rebuild` preferred a log that an override had discarded

**Found by** a model that retested [the rebuild with replaced nodes](bug-rebuild-with-replaced-nodes.md). A model that read the change added the lost record.

**How it showed.** Two nodes were removed by force, and the group went on without them. After a loss of all metadata they were started for the rebuild.
Their log at term 5 beat the real one at term 3, and 50 of 50 later writes were lost with exit 0.

**Cause.** Only `/lossy-overrides` said which logs were discarded, and it was lost with the metadata. So was the fact that a group still needed its repair.

**Fix.**
- Every node keeps a copy of the record in its file `lossy-overrides`. The survivor that records an override writes its copy before the group continues.
- The rebuild merges the copies, writes the record before the table, and omits the holders that it excludes. Running nodes also write back what old metadata lacks.
- An override of release 0.5.0 left no record. So a replica that is current under protocol version 3 gets the file `override-group-ID`, and the rebuild
  omits the holders without one. An omitted node that the newest log names is added again.
- A node reads the record from ZooKeeper before it starts a replica, unless it only restarts a failed one. With a stale cache it could have joined without
  writing the override's number, and set its live replica aside at the next restart.

**A gap in that fix.** A model that retested it found that placement could add an omitted holder of an override of 0.5.0 again before that node had deleted
its log. The node started the discarded log and waited for the other removed node, so the group stayed at one voter. A joining node now sets aside files
that have no number, and writes one, so that a restart during the join keeps its progress.

**Rejected.**
- Recording the omitted holders as excluded. Which of them are members is known only once the replicas run, and placement acts within 0.2 s of the election.
- Only a number on each survivor. Every survivor records the override, so the number can rise before another has stored it. That survivor would be excluded, perhaps with the newest log.
- Raising the term by a large step. The removed nodes can raise theirs too, and the pending repair would still be lost.

**Cost.** Two kinds of small files. After a cluster's first lossy override, each node reads the record once a second.

**Before protocol version 3.** If all metadata was lost before a cluster had ever run that version, no file identified a log that 0.5.0 had discarded, and 50 of 50 writes were lost again.
The survivor's log does show it, because its voters lack the removed nodes. So a replica without a number now reports the end of its stopped log and its voters.
- The rebuild refuses if one log's voters lack a node whose log is newer or unknown. A member that joined while the first was down looks the same, so the message names both ways on.
- It omits an older log that the newest one's voters lack, which could otherwise be promoted as a learner.

The cost is that a replaced node which still has its replica must be stopped, or give up that directory, before such a rebuild.

**No fix is possible** if no survivor's disk is readable, or if the nodes still run 0.5.0. Release 0.5.0 wrote an override only to the metadata and to the survivors' logs. Without both, the removed nodes' disks
equal those of a cluster that had no override, in which the rebuild must accept them. `RebuiltLayoutTest.knownIssueAcceptsDiscardedLogsWithoutTheDiskOfAnySurvivor` shows it.

**Tests.** `RebuiltLayoutTest`, `StaleGroupTableTest`, `MetadataRebuildTest.restoresTheOverridesFromTheNodesAndDiscardsAnExcludedReplica`.
