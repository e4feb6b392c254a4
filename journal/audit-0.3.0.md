# Safety audit of 0.3.0

A model that wrote none of the code read every product change from 0.2.0 (d8d28e0) to f73d2c7, and ran the experiments
below. It found no checkpoint that is too high, wrong restore, lost write, diverged replica or lasting stall. It found one
loss of availability, which is partly fixed. The [earlier audits](audit.md) describe the checking script, which shares no
code with the product. No script is committed. All runs were on 24 shared cores, at a load average of 20 to 100.

## Finding: a handoff can leave a group without a leader

A vote syncs the term file, so on slow disks an election takes longer than its timeout and repeats. A leader that stays
keeps committing slowly; one that hands off can leave its group without a leader until the disks recover. A node that led
no group had no entries to measure, and so looked healthy. In the first run all four groups lost their leaders in turn, and
one reached term 14.

`strace` delayed each `fsync` for 30 s, on four nodes at 1,000 writes/s:

| Fault | Build | Handoffs | Maximum lag, s |
|---|---|---|---|
| 0.7 s on all nodes | 0.2.0 | | 14.1 |
| | aa1965b | 0 in five faults | 12.1–15.6 |
| The same, while one node leads no group | 0.2.0 | | 28.6, 28.3, 27.8 |
| | aa1965b | 3, 1, 4 | 30.1, 28.7, 30.0 |
| | f73d2c7 | 0, 0, 0 | 15.1, 12.6, 14.4 |
| 1.5 s on two nodes | 0.2.0 | | 25.6, 28.8 |
| | aa1965b | 4, 2 | 31.4, 31.2 |
| | f73d2c7 | 1, 1, 1 | 31.6, 30.6, 31.9 |

Since f73d2c7 a follower reports its slow log appends. That fixes the second fault, in which 0.2.0 also changed a leader
and stalled. **The third remains:** a slow leader hands off to its one healthy follower, which cannot collect a vote from
the two slow members in time. The group elects a leader as soon as the disks recover. In 0.2.0 it kept its leader, but the
checkpoint stalled nearly as long.

The auditor's first report was wrong. It compared a run in which one node led no group with a balanced run of 0.2.0, and
claimed a regression from 14 s to 37 s for any shared slowness.

Four gaps in the documentation and messages were fixed by 495277c: the upgrade order of `restore`, its behavior after damage
during the load, its exposure to retention, and a missing journal entry.

## Recorded runs

Each was `tidemark chaos --tls --encrypt` with five nodes, for 4 or 5 minutes.

| Seed | 915101 | 915102 | 915103 | 915104 |
|---|---|---|---|---|
| Commit | af7575d | bcbd898 | bcbd898 | f73d2c7 |
| Difference from the defaults | | Raft snapshots every 2 MB | 2,000 writes/s and churn operations a minute | |
| Rounds; committed transactions | 16; 70,710 | 19; 75,327 | 20; 130,738 | 12; 62,649 |
| Publishes, claims from another owner, deletes | 351, 6, 602 | 578, 8, 1,035 | 372, 10, 766 | 541, 9, 714 |
| Handoffs, resignations | 1, 0 | 2, 0 | 1, 1 | 0, 0 |
| Lag without faults; longest recovery | 1.6 s; 2.4 s | 2.6 s; 2.4 s | 1.9 s; 2.6 s | 3.6 s; 2.3 s |
| Maximum lag | 36.7 s, 35 s partition | 11.7 s | 38.1 s, 35 s partition | 13.1 s |
| Failed churn operations | 0 | 0 | 504 | 0 |
| Violations by the product | 0 | 0 | 0 | 0 |

Four exports of each run equalled the history. So did a restore, except for seed 915103, whose target cluster was not created.
The script had discarded that error, and the same `cluster up` succeeded later.

In that run the script also flagged two writes for a task that was never acknowledged. A `task start` had been refused
after creating `checkpoint.json`, and had then claimed the object and marked it removed, as designed. Neither write held a
checkpoint. The check was left as it is.

`check-planted-bugs` caught 38 of 38 at bcbd898.

## Restores

Release 0.2.0 generated 11.2 million records and built a rolling snapshot of 466 MB at three quarters of the log. The script
computed the expected 3,647,492 keys from the original segments. Three of the restores instead used TLS and the encrypted
backup of the upgrade below. The command and the four nodes had credentials for Get and List only.

After each of 22 restores, six of them at f73d2c7, all nodes were killed and every key was compared. One disk was then
erased, and each node led its groups in turn for a checksum. No key or checksum differed.

| Condition, or fault during the load | Result |
|---|---|
| A node killed or paused; all nodes killed three times; storage paused for 40 s | Completed by itself |
| The command killed three times, also with three ranges | Resumed; a read in between was refused |
| One bit changed near the end of a deferred file | Exit status 3, also in a dry run. The target was empty, also after a restart. |
| The same in a resumed restore | Exit status 3; completed once the file was repaired |
| A truncation replaced the snapshot and deleted it at once | Completed |
| One node runs 0.2.0 | The new command refused and left the target empty. The old command completed. |
| 3,000 regions; nodes with a heap of 256 MiB | Completed |

## Other experiments

| Suspicion | Experiment | Result |
|---|---|---|
| A rolling upgrade breaks | 0.2.0 to af7575d in random order, with old clients at 8,000 writes/s, churn, TLS and encryption. An erased node of each release rejoined peers of the other. | 485,802 commits. All reads, the final state and exports by both releases equalled the history. The maximum lag was 4.6 s. |
| A Raft snapshot links a file that was never synced | `strace` of one node during restores | All 39 links were to synced files, 8 of them to ingested files without an attachment |
| A background snapshot races with later entries | Each `link` delayed by 0.7 s under load, and all nodes killed with 12 snapshots unfinished | 194,049 commits; state and exports exact |
| Cleanup deletes what a removed task needs | `backup verify` and two exports after the grace period, in two runs | Exact |
| Leaders flap without CPU time | One node stopped 90% of the time; all nodes 60%; 35 s each | 2 and 4 handoffs; lag 4.3 s and 6.0 s |
| Owners flap without CPU time | All coordinators stopped 80% of the time for 30 s | No resignation; lag 3.4 s |

By reading, these hold: the rejoin rule and its override, `LockGracePeriod`, the order of queued ingestions and writes, lazily
read attachments, and that every slice is taken exactly once. `UploadHandoffIT` keeps the scenario of `LeaderReturnIT`, which
it replaces. `UnreportedRangeIT` now blocks only segments, so that its node keeps its group; its assertions are unchanged.

## Not covered

- Dropped unsynced writes, several machines, Amazon S3 and the performance targets.
- Ingestion batches of more than a few files, and handoffs in a cluster of more than five nodes.
- Data of 0.1.0, two rolled-back disks and the task limit. The project's tests are the only evidence for those.
- No recorded transaction had an unknown outcome. Most new tests were not read.
