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

## What remains

- **A transaction that is lost as a whole** leaves no evidence outside its client: the disks equal those of a run in which it was never sent. The backup then equals the store.
- Clients before 0.6.0 name no prewrites and no resolutions, and nothing is recorded before protocol version 3.
- A rollback of key ranges, and a node that forgets the transaction of a dead client, name no positions.
- The owner does not wait for the primary's group if that has none of the task's ranges.
- A commit that arrives over a history window after the loss can name an epoch that the group no longer lists.

## Cost

About 27 bytes in the answer to each write, and for each participant in three commands of a transaction that spans groups. A report grows by about 38 bytes
for each group with which its group has shared a transaction since the previous report. At 300 groups that is at most 11 KB, by calculation.

The owner holds about 88 bytes for each pair of groups, or 8 MB for a task of 300 groups. It counts them for a running task, but not when it admits one.
While a task stalls, each leader change adds one dependency to every other group, and only the end of the stall or of the task drops them.

## Tests

`LostDisksIT.publishesNoPartOfATransactionWhoseUnrecordedCommitIsLost` was an expected failure. `DependencyTest` has each row of the table,
`DependencyReportTest` the detector, and `LineageTest.lossOfASingleEntryConflicts` the second defect.
