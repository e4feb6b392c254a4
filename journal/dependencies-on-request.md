# Dependencies between groups are listed only after a rejoin

**The problem.** Since [the fix for half a transaction](bug-half-transaction-after-short-rollback.md), every report listed each group with which its own had
shared a transaction. At 300 nodes the owner took 1.05 to 1.43 cores and 8 to 17 MB/s, and its work grew with the square of the group count.
`bench advancer` showed 0.46 cores, because its reports had no dependencies and arrived in one burst. With both corrected it shows 1.30 cores and 7.1 MB/s
at 300 nodes (shared machine), against 1.05 cores and 7.9 MB/s in [the real run](where-the-time-goes.md).

A dependency matters only if its entry is lost, and only a leaderless rejoin loses entries.

## Options

| Option | Verdict |
|---|---|
| Check only the dependencies that a delta adds | Still about 100 in each report, and in each footer |
| Drop them after 0.5 s | A prototype saved 40% at 1,000 nodes |
| List those on a group that has announced a rejoin | A model published half of a transaction in four ways: a report in transit, a region move, a primary key outside the task, and a lost announcement |
| After a rejoin, list all of them for 30 minutes | Correct, but one quick restart of a leader then costs 20 cores for half an hour at 3,000 nodes |
| A report repeats the owner's barrier, and the checkpoint waits for every group for 30 minutes | Correct in the model. But any silent group then stalls a task that has none of its keys, each new owner needs a further flush, and the owner needs the list of all groups. |
| Treat each reconnection to ZooKeeper as a possible rejoin, instead of announcing it in the group | Needs no change to Raft, but lists everything during a zone's loss, and gives a repair no evidence |
| **A report states the time range of the dependencies that it omits** | Chosen |

## The rule

1. A watermark lists the dependencies on entries up to the time that the owner last requested. Of the others it states the lowest closed timestamp and the highest last time: 18 bytes.
2. The owner computes a time after the last rejoin, from the marker in ZooKeeper and from the reports. It publishes nothing while the latest report of any group omits
   a dependency on an entry up to that time that the checkpoint has not passed. It then sends its request at once.
3. A replica that rejoins without a leader tells each candidate that it votes for. The leader records a fresh timestamp through Raft before its next report, and every later report has it.
   That covers metadata that has lost the marker, and a repair, which has only the bucket.
4. A node lists everything until its first feedback, after 30 s without one, and below protocol version 4. A report of release 0.6.0 omits nothing, and reads as such.
5. A task of only some keys requests everything for 30 minutes after a rejoin. A late commit in a group outside it can name a lost prewrite, and only the secondary key's
   dependency on that commit makes the owner wait for that group.

A group keeps a dependency until the checkpoint has passed it, so only its latest report counts. The range describes itself, so nothing is echoed, and nothing expires:
a few seconds after the first publish no dependency on an earlier entry remains, and a late commit that names one lists it unasked.

The request is 3 s later than needed. Otherwise each of the 300 announcements of a restarted cluster would cause a call to every node.

**A restore** still checks the listed dependencies, and needs no more: the owner has checked every published time.
**A repair of the checkpoint** does not know what was published, and its proof can pass a loss before the footers list the evidence. So it ends the log at a fork that a later footer reveals.
If the last footers still omit such a dependency, it names the times in doubt and needs `--discard-unreadable`.

## What the simulation found

`LossSimulationTest` runs the owner's state machine against a store that loses an unreported entry, in 15,000 seeded orders. One order published half of a transaction, through a gap
that release 0.6.0 also has. The owner followed the dependencies only of groups that reported a region of the task. After a move and a stall of 20 s, the former group reports none,
but still has the secondary key's write and the dependency on its primary. `ReferencedGroups` now follows the predecessors too.

## Cost

- After a rejoin the first publish waits for one feedback and one flush more, and reports are as large as before for about 8 s. Admission therefore still counts the owner's heap for them.
- During that wait, a group that has stopped reporting with unpublished transactions stalls a task that has none of its keys. Status names the group.
- The votes' knowledge is in memory until the next flush of any task. If no task flushes until all three replicas have restarted, only the marker remains.

Measurements are in [the owner's cost](owner-cost.md).
