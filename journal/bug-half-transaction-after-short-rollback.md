# A published time held half of a transaction after two disks went back by a second

**Found by** a model that tested the documented limits.

**How it showed.** One replica of a group crashed. A transfer between that group and another was acknowledged. The other two replicas then
crashed before the next flush, and restarted on copies from just before it. The task stayed healthy, and an export had the credit without the debit.

**Cause.** Nothing recorded that the lost entries had existed. The progress records trail by up to 2 s, and no segment held the entries.

## Which evidence survives

| Candidate | Verdict |
|---|---|
| The third replica's log and term | It crashed first, so it looks as after an ordinary crash of all three, which must not fail a task. |
| A progress record before each acknowledgement | It would have to wait for all three replicas or for ZooKeeper, and is lost if ZooKeeper goes back too. |
| The other group's half | It survives by definition, but named neither the other keys nor their entries. |
| The client | It is the only link between the halves, and may be gone by the restart. |

So the client must leave what it knows with the surviving half.

## Fix

The answer to a write has its **position**: group, Raft index, leader epoch and closed timestamp. Each step of a commit names the positions of the step before.

| Step | Relies on | Reveals |
|---|---|---|
| Commit of the primary | The other keys' prewrites | A lost lock |
| Resolution, by any client or node | The primary's answer, as part of its status | A lost commit, rollback or push |
| Forget | The resolutions | A lock that returns after its commit record was released |
| Installation of a moved region | The release | A region in two groups |

A group keeps the last such **dependency** for each epoch of each group, in its replicated state, and its watermark lists those after the task's
checkpoint. `ForkDetector` compares them with lineages. A time that includes the surviving half needs a later report of both groups, so the task fails first.
A task that starts after the loss gets no such dependency.

**A second defect** showed in the design. An epoch began at its first command, but a new leader's configuration entry takes an index before that.
A lost entry at such an index seemed to belong to the old epoch, so even an uploaded one was missed. An epoch now begins after the last command of its predecessor.

## Four paths that the first fix missed

| Path | Gap | Fix |
|---|---|---|
| A rollback of key ranges | A group that lost its prepare let its watermark pass the commit. One that lost a staged batch committed the rest. A deciding group that lost its commit step chose a second timestamp. | The plan holds each group's last stage entry. A prepare names those and the first group's prepare. A commit names them, every prepare, and the decision. |
| A resolution from a floor | A leader that learned of a commit from a floor response resolved the lock without a position. | The response has the position if it lists a commit. |
| A primary key outside the task's ranges | The minimum did not wait for that group, whose report is the only one that shows a lost commit or names the prewrites. | For 30 minutes after a leaderless rejoin, `ReferencedGroups` limits the checkpoint to that group's last report, until one has the entry and follows the rejoin. |
| A client before 0.6.0 | It names no prewrite and no resolution. | The node sends the position to the primary's group before it answers. |

The staging positions are in the plan, and not only in the first prepare, because a prepare that is retried across the restart would otherwise replace the lost one without them.
A repeated step records nothing, so resuming the rollback does not fail the next task too.

The node's request at first named no key. After a region move its stale route led to the primary's former group, which accepted it, and a model that tested the
change exported half of a transaction. The request now names the primary key, so that group refuses it (`ForwardedPositionTest`).
That check ran only at admission, against the applied regions, so a release that was still being replicated got past it. The state machine now repeats it
(`DependencyTest.refusesAForwardedPositionWhosePrimaryKeyHasMoved`). The test shows the acceptance by the former group; no run showed a wrong export from it.

The node that forgets a dead client's transaction names no resolution. It [waits until the resolution cannot be lost](bug-lost-resolution-of-dead-client.md) instead.

Two other designs for the outside primary were rejected. Copying the prewrites' positions into each resolution misses a lock that a floor of the new history lets pass.
Waiting at all times would let any group's outage stall a task that holds none of its keys. A loss needs a leaderless rejoin, so only the period after one waits.
If the awaited group never returns, status names it, and a new task does not depend on it.

## What remains

- **A transaction that is lost as a whole** leaves no evidence outside its client: the disks equal those of a run in which it was never sent. The backup then equals the store.
- **Below protocol version 3 no fix is possible.** Some server then runs 0.5.0. As a leader it answers without a position, and as the owner it ignores dependencies.
  What it leaves on disk is the same as after an ordinary crash ([proof](disk-rollback.md#what-cannot-be-detected)). The only other choice is to fail every task at every leaderless restart.
- A client before 0.6.0 that needs several prewrites in the primary's own group: the evidence would be lost with the entry.
- By reading, a forwarded position stays in its group when the primary key moves before the commit. If that group then stops reporting, the owner does not always wait for it.
- A commit that arrives over a history window after the loss can name an epoch that the group no longer lists.

## Cost

About 27 bytes in the answer to each write, and for each participant in three commands of a transaction that spans groups. A report grows by about 38 bytes
for each group with which its group has shared a transaction since the previous report. At 300 groups that is at most 11 KB, by calculation.

The owner holds about 88 bytes for each pair of groups, or 8 MB for a task of 300 groups. It counts them for a running task, but not when it admits one.
While a task stalls, each leader change adds one dependency to every other group, and only the end of the stall or of the task drops them.

A client before 0.6.0 pays one more Raft round for each prewrite outside the primary's group, and that group gets one more command for each prewrite and resolution.
While the primary's group has no leader, such a request fails after 2 s and is repeated. A model that tested the change suspected that this also slows that client on healthy groups; that was not established.
Each commit step of a rollback has about 27 bytes for each of its groups, and its plan as many.

## Tests

`LostDisksIT.publishesNoPartOfATransactionWhoseUnrecordedCommitIsLost` was an expected failure. `DependencyTest` has each row of the table,
`DependencyReportTest` the detector, and `LineageTest.lossOfASingleEntryConflicts` the second defect.

The later paths have `ClusterRollbackTargetTest.everyGroupDependsOnTheStagingAndThePrepares`, `FloorTest.resolutionFromAFloorRevealsALostCommit`,
`PublishAfterRejoinTest` and `KvServiceTest.primaryDependsOnTheOtherKeysOfAClientThatNamesNoPosition`. The `knownIssue` tests of `DependencyTest` show what remains.
