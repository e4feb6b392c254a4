# Losing more disks than a group tolerates

## Problem
Three replicas tolerate one lost disk. The first release stopped a group only if two disks were *empty*. With old copies
it continued, and reused changelog offsets that storage already held. The owner published, and a restore returned the
union of both histories without an error. Restoring a whole cluster from machine snapshots is enough to cause this.

No mechanism can recover the writes. The aim is that the group stops if any evidence of the loss survives in the cluster,
and that the backup refuses if any survives in storage.

## Evidence for the group

| Option | Verdict |
|---|---|
| Stop if a majority lacks an entry that one member knows to be committed | Wrong: one lost disk and one lagging follower look the same, and must be tolerated. |
| Members remember each other's progress | Not built: the evidence is gone when all three restart, unless it is also stored, and with all three disks. |
| **Each node records its committed, synced index in ZooKeeper every 10 s** | Chosen: 30 small writes a second at 300 nodes, off every critical path. |

The applied index would not do, because a replica can apply an entry before it has synced it. The last log index would
not either, because a new leader can truncate it. With either, a power loss could look like a lost disk.

A second defect was that an erased replica stopped counting as lost when it adopted a term. If the leader's disk was
then erased, the repeated survey lowered its requirement and it voted. It now counts as lost until it has rejoined.

## Copies under 10 s old
The record first missed such copies, and a time published after the loss could then hold part of a transaction. The
backup cannot close that gap cheaply: the other group's rollback of the lock looks like any other, and if no lost entry
was uploaded, storage holds no evidence at all. So the group itself now detects more.

| Option | Verdict |
|---|---|
| **Stop if no member's log reaches one replica's recorded index** | Built. Before, both old disks had to be behind their own records. A recorded entry is committed, so one lost disk cannot cause this. |
| **The leader records every second while a member is down or behind** | Built. While all three keep up, the third disk lacks at most the entries in flight, so only a degraded group needs fresh records. By calculation, a dead node adds about 3 writes a second, and a dead zone of a 300-node cluster at most 200. |
| Always record every second | 300 writes a second for the same gain |
| Hold each watermark until all three logs or ZooKeeper have its index | Not built. It puts ZooKeeper on the flush path, and a lost commit that was not uploaded yet still splits a transaction. |

What remains is about 2 s: up to 1 s until the leader counts a silent member as behind, and 1 s until it records. This
follows from the intervals and was not measured. The first rule applies only once every member has answered. Otherwise a
replica with an empty disk would wait for itself, and an override of a dead member would no longer release it.

## Evidence in storage
This covers copies that are newer than the last record, and a rollback that includes ZooKeeper. Only the last option was built.

| Option | Verdict |
|---|---|
| Offsets must not fall | Misses a group that has written past the old end before its first report. |
| A running hash of the changelog in each footer, as the first audit proposed | Hashes compare only at equal offsets. The new leader resumes at an old cursor, where they match, and ends elsewhere. |
| Raft terms with their first indexes | Terms repeat: copy, start, restore the copy and start again gives the same term at the same index. |
| Record each upload in ZooKeeper first | 150 writes a second on the flush path |
| **A random ID per leader and term in each Raft entry; reports list the recent IDs with their first indexes** | Chosen: 9 bytes per entry, and about 30 per report |

Positions are Raft indexes and not changelog offsets, because a lost lock push or region release changes no offset. Each
report follows an entry of the reporting leader, so the first report after a loss already conflicts. A *shorter* log needs
one more rule, since a deposed leader also reports one: it is a fork if it has closed a later timestamp.

At first a fork only capped the minimum at the old log's closed timestamp. An audit showed that this is too weak: a later
report lifted a region that a lock had held below the cap, and an export returned half a transaction. Skipping only the
conflicting reports would not do, because the lock can be in another group. No report is merged once a fork is known.

The check is in the `Advancer`, so the owner and a restore share it. All new fields are optional and old readers ignore
them, so the formats stay at version 1. Indexes come from Raft and not from a counter, which would differ between replicas
that are upgraded at different times.

The first version gave a new owner only the checkpoint's lineages. That misses a cluster that is rolled back to the middle
of a stall: the task would look healthy while no later time is restorable. So an owner that claims a checkpoint older than
30 s first reads the last footer of each run. Doing that always would add hundreds of GETs to every failover, and would
still miss a late PUT. If the owner misses the fork, it publishes, and a restore refuses the result.

## A publish that mixes both histories
Take a transaction with its primary in group A and a secondary in B, and let A lose entries without stopping.

| Lost entry | Uploaded | What the store does | 0.3.0 | Now |
|---|---|---|---|---|
| A's commit; A reports first | Yes | B rolls back its lock | The task fails | The same |
| A's commit; B reports first | Yes | The same | The owner combines A's old report with B's new one. **An export had 1 of the 2 keys.** | The task fails |
| A's commit, in a segment that no living owner had a report of | Yes | The same | The owner publishes; a restore combines the same two footers | The task fails |
| A's commit after B has committed, or a secondary's prewrite | No | It keeps half of the transaction | The backup equals the store | [The task fails](bug-half-transaction-after-short-rollback.md) |

`LostDisksIT` reproduces the second row in 20 s. The third follows from the code, and has only a unit test. In the first
attempt A's new segment landed late under an earlier name, so the checkpoint was wrong but the export exited with status 3.

| Option | Verdict |
|---|---|
| Pass A's lineage with each transaction status, and have B report it | Changes Raft commands, snapshots and reports, and the client's own rollback and region moves need it too. |
| Publish a time only after every group has reported again | Adds a flush interval to all lag. |
| The same, only after any node has started | Doubles the lag and reads 300 footers for each step of a rolling restart. |
| The group waits for its first upload before it serves | A storage outage would stop transactions. |
| **The same wait in the owner, only after a replica has rejoined a group without a confirmed leader** | Built |

A confirmed leader holds every committed entry, so only such a rejoin can lose one. The replica writes a znode before its
gate opens. The owner takes its proof, confirms its leadership through a quorum, and then reads the znode's version. If
the proof depends on anything that happened after the loss, that version has changed. The owner then reads the last segment
of each run, fetches a timestamp, and publishes only above it, which needs a new report of A. The zxid is the version,
because a retried write of a value could restore one that the owner had already seen.

Each publish costs one more ZooKeeper read. A restart of a whole cluster costs up to one more flush interval, as does a
change of owner within 30 s of it. A group whose majority restarts now needs ZooKeeper; a starting node already did.

## What cannot be detected
Compare two runs. In one, a transaction writes `a` in A and its primary `b` in B; the prewrite of `a` reaches two replicas,
and both return to a copy from just before it. In the other, the same two replicas crash before that prewrite arrives, and
the transaction's other key was in a third group. A's three disks, its records in ZooKeeper and its segments are the same in
both runs, and B stores no list of a transaction's keys. The second run is an ordinary crash, which must not fail a task. So
no rule over the stored data can refuse the first.

Telling them apart needs new evidence before every commit is acknowledged: a third copy of each entry, which ends the
tolerance of one slow replica, or the lineages of all participants in each commit and footer.
[Release 0.6.0 built the second](bug-half-transaction-after-short-rollback.md).

Reading only the last segment of each run, and only once, left [two more gaps](bug-owner-publishes-over-fork.md).

## Tests
Run against the first release, `LostDisksIT` shows a publish after a whole-cluster rollback, and an acknowledged resume that
leaves the task paused. The planted bugs `rejoin-ignores-recorded-index` and `advancer-ignores-fork` remove one mechanism
each. Neither `chaos` nor the simulation loses two disks of a group, so they show only that there is no false alarm.

## ZooKeeper on an old disk
A pause or resume was acknowledged when the stored intent version had reached its own. After a rollback the stored
version was already higher, so the command succeeded without effect. The acknowledgement now also requires the state.
The owner copies a forgotten command from storage to the registry. The opposite direction would undo an acknowledged
pause. As a side effect, a pause that a concurrent resume overtakes is now an error.
