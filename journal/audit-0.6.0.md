# Testing release 0.5.0 and the fixes of 0.6.0

Every tester was a model that had written none of the code. Each showed its finds on the unchanged programs, with a control that leaves
the trigger out. Each had four cores of a saturated machine, so no run judged the 30 s promise. The [bug entries](README.md#bugs) have the details.

## Release 0.5.0

| Part | Runs | Finds |
|---|---|---|
| The core | Nine recorded runs with 250 faults: power cuts, about 4,000 region and leader changes a minute, 185 incarnations of one name, and 18 nodes with faults on the uploader. 592,484 backed-up changes, 596 exports and 12 restores matched the clients' record. | 1 |
| Clients and etcd | 76,767 etcd writes under 75 faults with 149 exact restores; 7,163 transactions with interrupts and short timeouts; 37 variants of input | 7 |
| The operator's tools | Encrypted chains on MinIO with the sample policies, 12 switches between releases, rollbacks with little disk space, and 5 of the 20 alert rules | 5 |

Not covered: 20,000 flush events a second, since four cores gave under 100 log objects a second.

## The fixes

Five more testers read the fixes, and then tried to break them for 15 to 25 minutes each. They made 20 finds, and most of those were
caused by a fix. Each of those fixes had passed its own tests.

| Mistake | Examples |
|---|---|
| Absence was taken for an answer again | A resumed restore took a forgotten commit for an abort, and erased data. A rebuilt checkpoint without a pin lost its parent. |
| A removed refusal had guarded something else | `metadata rebuild` revived a discarded log. That part was undone. |
| A new check had no way out | A full disk on one placement server stopped all commits. A region repair waited for a lost group, and for a pause in region moves. |
| A check met the earlier release | Reads failed during a rolling upgrade, and an old client's rollback left its locks. |
| A guard ran in too many places | Every reader synced the checkpoint's directory, so a restore failed on a full disk. |
| A test did the product's part | A fixture wrote the parent link that no program wrote yet. |

Two rolling upgrades from 0.5.0 under load lost and split no commit. After one of them, the three replicas of each group scanned equal.

## Commit 0002c36d

Three new testers had an hour each. One had four cores to itself.

| Part | Runs | Finds |
|---|---|---|
| The core | Nine recorded runs, in which every read, export and restore matched the clients' record. Without faults: 237,579 writes at up to 2,760 a second, and a lag of at most 2.1 s. With faults the lag reached 8 to 15 s, 29 s when a voter was killed beside a learner, and 48 s after a power cut of everything. | 3 stalls |
| Clients and etcd | 7,437 commits with 542 unknown outcomes, between both releases; 17,926 encrypted etcd writes under faults with 17 exact restores | 4 stalls |
| The operator's tools | 18 node procedures under load, unfinished restores and rollbacks across upgrades, and 29 exact exports after random maintenance | 3 wrong results, 2 stalls |

Two of the three wrong results were also in 0.5.0. Each took a second fault during a recovery.

Four more testers had 15 to 35 minutes for the fixes that followed. Their recorded runs, two of them across an upgrade from 0.5.0, showed no loss and no wrong read.

| Fixes | Finds |
|---|---|
| Rollback, client and elections | An abort still exited 0 with half of a rollback. A check against the registry let one edited flag of a parent link through, which was a regression. A write over a slow link still expired. |
| etcd | Four regressions: a slow restart over small events, a refusal of correct wall times, a leftover key after an oversized value, and a move to a slower member. Four smaller gaps. |
| Replication and repair | A stall after `metadata rebuild` beside nodes that 0.5.0 had removed |
| The owner and maintenance | Two regressions: a removal broke `--as-of` once versioning was suspended, and `backup close` needed the right to delete. Three smaller gaps. One of them stays: `backup close` no longer rewrites a stale `checkpoint.json` beside the final one, which misleads only a reader of 0.5.0. |

The regressions are fixed, except that the move to a slower etcd member is only shorter. Only the fixes of the etcd regressions were tested again by
a second model. The full test run then found [one more bug](bug-group-planned-in-empty-table.md).

## Commit 2181894a

Three new testers had 45 to 55 minutes each, on four cores of a saturated machine. None found lost data in the bundled store or its backup.

| Part | Runs | Finds |
|---|---|---|
| The core | Eight recorded runs with about 143,000 writes: an upgrade from 0.5.0 with old clients, old disks, slow links, 19 nodes, and owner changes with full reports of 3,000 regions. Six short rollbacks of two disks each failed the task before half a transaction was published. A cold owner on saturated cores had a lag of up to 31 s. | A new task failed for an earlier loss |
| Clients and etcd | Six rollbacks of 120,000 keys under faults; 13 exact etcd restores under faults; defragmentation, member replacement and a space alarm | 1 wrong wall time, 1 failed task, 1 stall, 1 crash |
| The operator's tools | 21 upgrades with an unfinished restore, 87 procedures after an interrupted copy or truncation, MinIO with four servers, and the alert rules on a live Prometheus, of which two fired and six became pending | 2 minor ones |

The scripts for the bugs of 0.5.0 ran on that commit too, once each: 104 of 108 held. Two show the known issues of an upgrade from 0.4.0, and two could not start with the installed S3 library.

Five more testers had 18 to 35 minutes for the fixes that followed. Three recorded fault runs with old and new clients and 16 rollback commands matched the clients' record.

| Fixes | Finds |
|---|---|
| Overrides | A regression that lost writes: a forced removal during `cluster initialize` put keys in two groups. The disk that `group override` had declared lost served again, or never rejoined. All are fixed. |
| The checkpoint's mirror | `backup repair` ignored it, in two ways that are fixed, and still fails beside a damaged final copy. It still undoes a `backup close` of 0.5.0 if `checkpoint.json` is lost too, which is a regression. |
| etcd | Three regressions. The new scan could fail or stall a healthy task, so it is now limited to 5 s, after a second attempt. Some exact wall times stay refused after a clock was behind twice. |
| Dependencies | A position went to a stale route. That is fixed. |
| Retention | `backup truncate` ignored the sealed retention, and still does if `keys` is deleted. |

The 74 planted bugs whose files had changed since 0.5.0 ran on ae6537ce. One no longer compiled and was rewritten, and the others were caught.

## Commit 862de3e6

Three new testers had up to 50 minutes each, on four cores of a saturated machine. No ordinary fault lost data or gave a wrong answer in the bundled store.

| Part | Runs | Finds |
|---|---|---|
| The core | Five recorded runs with about 110,000 writes: upgrades from 0.5.0 and a return to it, 7 power cuts, owner changes with full reports, and 49 incarnations. One recovery took 33 s while two clusters shared the cores. Four losses of two disks each failed the task. | 1 wrong published time and 1 stall, both after two disks went back during a rollback |
| Clients and etcd | 43,464 recorded writes under 32 faults; 299 exact scans under churn; slow links; etcd behind its gRPC proxy | 1 dropped delete and 1 failed task behind that proxy, 3 client stalls |
| The operator's tools | Two upgrades from 0.4.0 under load, with killed restores and rollbacks and 29 exact exports; overrides, rebuilds and Object Lock | 1 loss after two overrides, 1 gap in Object Lock, 1 in a child's keys |

More testers then ran the fixes that followed. Four lossy overrides in a row and 31 rounds of rollbacks showed no loss. One found that
[a group could not be given up](bug-clean-stop-prevents-giving-up.md) after a clean stop. The fixes for etcd, `node list` and `backup close` got only one run for each scenario.

The 108 scripts for the bugs of 0.5.0 ran on 77fd9002, at load averages of up to 136. All their controls passed, and 102 scripts held. Four show known issues: two upgrades from 0.4.0, and two
deletions of `checkpoint.json`. One failed in its set-up, and held in two later runs. The last showed [a race in the fix for clock steps](bug-timestamp-bound-after-clock-step.md). The five scripts that
depend on a race each held five times. The 43 planted bugs whose files had changed again were caught on cf393cd6.

Never reached: 20,000 queued reports a second.

## Cost

All fixes together were measured on an otherwise idle machine with 32 AMD EPYC cores. The commits ran alternately, three times each:

```sh
tidemark bench lag --nodes 3 --rate 6000 --duration 30s
```

| | 0.5.0 (98384d33) | 77fd9002 |
|---|---|---|
| Lag, p50 | 0.25 s | 0.23-0.27 s |
| Lag, p99 | 0.36-0.37 s | 0.37-0.39 s |
| Commit latency, p50 | 58-59 ms | 59-61 ms |
| Commit latency, p99 | 80-86 ms | 83-89 ms |
| CPU of the nodes | 1.76-1.93 cores | 1.80-2.22 cores |
| CPU of the client | 1.19-1.29 cores | 1.35-1.60 cores |
| CPU of the coordinators | 0.30-0.32 cores | 0.36-0.43 cores |
| CPU of MinIO | 0.09-0.10 cores | 0.16-0.18 cores |

On two saturated cores, the first checkpoint [comes 4 to 8 s later](bug-overload-on-two-cores.md).

### Earlier steps

Commits 98384d33 and 35578e81 were measured in the same way.

| | 0.5.0 | With the fixes |
|---|---|---|
| Lag, p50 | 0.215-0.240 s | 0.226-0.246 s |
| Lag, p99 | 0.359-0.367 s | 0.338-0.354 s |
| Commit latency, p50 | 58.8-60.6 ms | 58.7-59.4 ms |
| Commit latency, p99 | 78.5-88.9 ms | 79.1-83.8 ms |
| CPU of the nodes | 1.84-2.20 cores | 1.86-1.98 cores |

The later fixes were measured in the same way. They add entry positions to each commit, and a timestamp request to each publish.

| | 0002c36d | a7a19992 |
|---|---|---|
| Lag, p50 | 0.217-0.233 s | 0.222-0.257 s |
| Lag, p99 | 0.347-0.367 s | 0.365-0.375 s |
| Commit latency, p50 | 58.6-59.4 ms | 58.8-59.2 ms |
| Commit latency, p99 | 77.2-91.4 ms | 79.8-82.3 ms |
| CPU of the nodes | 1.80-1.93 cores | 1.81-1.93 cores |
| CPU of the client | 1.22-1.28 cores | 1.30-1.32 cores |
| CPU of the coordinators | 0.28-0.31 cores | 0.32-0.34 cores |

The mirror of the checkpoint and the further dependencies were measured in the same way. They take about 10% more CPU in the coordinators, and a third more in MinIO.

| | 2181894a | d5423fb4 |
|---|---|---|
| Lag, p99 | 0.366-0.391 s | 0.368-0.379 s |
| Commit latency, p99 | 79.1-82.6 ms | 80.0-85.5 ms |
| CPU of the coordinators | 0.33-0.37 cores | 0.37-0.41 cores |
| CPU of MinIO | 0.11-0.12 cores | 0.16-0.17 cores |

A burst of 15 s at 12,000 writes a second, with five shared keys, ran in the same way before and after heartbeats got their own stream. All 186,907 payments committed in each run.

| | 2181894a | 1a0ef9e5 |
|---|---|---|
| Lag, maximum | 0.51-0.57 s | 0.53 s |
| Commit latency, p99 | 2.6-3.0 s | 2.7-2.8 s |
| CPU of the client | 2.64-2.81 cores | 2.65-2.73 cores |

Every run restored exactly. The first fixes show no cost beyond the spread of the runs. The later ones take about 5% more CPU in the client and 10% in the
coordinators, and perhaps 15 to 30 ms of lag. Hot keys, encryption, several tasks, `file://` storage and etcd were not measured.

## The eased fault runs

`chaos` got a warm-up and a later start of two workloads, and its copy got a catch-up run. A model that had written neither removed all three. On four cores the first
round then had a lag of 5.2 s. On two it had 27.9 s and 30.2 s, against 24.1 s with them. It saw no hidden bug, but two of its three runs on two cores failed on
timestamps that seemed older than the history window of 30 s, one of them without any change. A cause in the product was not ruled out.

## Leads that nobody has run

- `metadata rebuild` reads each stopped log in full within 20 s, which large logs may exceed. It also forgets that a group still waits for its first regions.
- A rollback of healthy ranges now waits for a task that a dead group stalls. If only a second task holds its undo, the output does not name that task.
- A `restore --abort` that finishes a commit after a forced removal exits 1, but may not fail the child task.
- A connection that carried requests of 1 MiB is replaced only after 10 s of silence, and a move's page can wait 2 minutes for a paused target.
- `OwnerChangeIT` exceeded its limit of file descriptors once, and `ContinuationIT` failed once in its last copy, both on overloaded cores. Neither cause is known. The descriptors fell from 447 to 401 over 50 terms in another run, so there is no sign of a leak.
- A forwarded position stays in its group when the primary key moves before the commit. If that group then stops reporting, the owner may not wait for it.
- A task that was removed before the upgrade, or before Object Lock was turned on, may never get its locks extended.
- A forced removal of two of four nodes during `cluster initialize` left a group waiting once. `group override` was not tried.
- Beside a skipped group each repair took 10 s, and repairs run one at a time.
- Once, not all writes committed after three nodes had restarted without a pause, on overloaded cores. The logs were not kept.
- `node list` holds one of placement's two slots for fleet calls for 1.5 s while a server is silent, which may delay `node drain`.
- The etcd sidecar backs off its repeated scan only after the time limit, so another error may repeat it at every check.
