# Safety audit

The audits are in time order. The [fourth](#fourth-audit) was clean at 385d609. That of 0.3.0 has its [own entry](audit-0.3.0.md).

A model that wrote none of the audited code read it against each guarantee, and checked three recorded runs with its own
script. The same model wrote the fixes below, which the [second audit](#second-audit) read. It found no path to a checkpoint that is
too high, a lost commit, a wrong restore or the deletion of a needed object, within the assumptions of
[safety](../docs/safety.md). It found two stalls, two false acknowledgements and one false alarm.

## What was read

| Rules | Code | Result |
|---|---|---|
| Durable commits, rejoin after disk loss, increasing timestamps | `replication`, the timestamp oracle, fleet planning | Hold |
| Closed timestamps, lock pushes, moves, retention | `node`, the client's commit protocol, the registry | Defect 1 |
| Sealing, streams and cursors, bounded agent | `agent` | Hold |
| Coverage, gating, deltas, isolation of incarnations | `coverage`, subscriptions | Hold |
| Claim, publish, unknown outcomes, lifecycle, base snapshot | `coordinator`, `metadata`, the checkpoint object | Defects 3 and 4 |
| Proof, restore, compaction, formats | `restore`, `archive` | Hold |

Of `store`, only incoming moves, restore fences and lock listing were read. The rest relies on the simulation and the
runs. Performance targets and the security documentation were not audited.

## Recorded runs

Each was `tidemark chaos --duration 4m` with 5 nodes, on 32 shared cores at a load average of 20 to 80. The script has its
own history, protobuf and block decoders and its own decryption. It compares the balance, sequence and timestamp in each
value, not the padding. It reported violations when one upload was moved 5 s later in a recording, and when removal
acknowledgements were moved earlier.

| | Seed 7101 | Seed 7102, TLS, encrypted, 8 fault kinds | Seed 7101 after fixes 1 to 4 |
|---|---|---|---|
| Rounds | 21; **the last never recovered** | 14 | 17 |
| Committed, aborted transactions | 58,208, 2,933 | 60,330, 3,083 | 62,119, 1,902 |
| Incarnations, acknowledged commands | 19, 58 | 16, 46 | 15, 41 |
| Publishes, deletes | 247, 642 | 201, 620 | 181, 421 |
| Versions required at a publish | 2,045,727 | 1,324,248 | 1,520,620 |
| Versions required at a delete | 1,270,472 | 860,877 | 723,689 |
| Reads checked, including those of aborted transactions | 137,276 | 146,818 | 148,034 |
| Rejected checkpoint writes; after a removal | 3; 0 | 71; 8 | 1; 0 |
| Safety violations | 0 | 0 | 0 |

The script also required unbroken stream offsets at each publish, and the existence of every file that a manifest names.
The final bucket of seed 7102 was rebuilt from the recording. Four exports, including one at a commit timestamp and one
just below it, and a restore into a new cluster equaled the history. Both times just outside the window were refused.

These runs prove nothing about two cases: no transaction had an unknown outcome, and no deposed owner's write reached
storage after a claim. The third run was slower and ended before the round that had failed, so the evidence for fix 2 is
its regression test.

## Defects

| | Defect | Evidence | Fix |
|---|---|---|---|
| 1 | Each flush pushed the 256 transactions with the lowest `start_ts`. They were old again at the next flush, so a 257th held the checkpoint until others ended. | `TimestampCloserTest`: with 1,024 open transactions, a lock still held the watermark after 45 s | Order by `min_commit_ts` |
| 2 | A placement server restarted on a new port and was elected four minutes later. Running clients knew only its old address, and never committed again. | Seed 7101 | A standby's refusal carries the registered addresses |
| 3 | After ZooKeeper restarted from an old disk, the stored intent version exceeded that of a new removal. The removal was acknowledged and never written. | `LostDisksIT`: the state was `running` | A removal is compared by state |
| 4 | An update that changed nothing trusted its read. A deposed ZooKeeper leader can answer `sync`, so a removal could miss a new task and succeed. | `MetadataClientTest`, with the stale read simulated by a concurrent write | A version check through the quorum |
| 5 | A start that failed after creating `checkpoint.json` left it `running` and unpublished. `backup check` would then find two active incarnations forever. | The object in seed 7102; the effect by reading | It prefers a published incarnation |

## The checker

| Gap | Status |
|---|---|
| A premature acknowledgement was found only if a publish followed. The owner unsubscribes at a removal, so it would probably have missed defect 3. | It now requires the stored state. |
| It trusted `earliest_ts`, so an excessive truncation exempted the lost versions. | It now checks the retention. |
| It ignores the reads of aborted transactions, and objects of unacknowledged starts. It sees a missing manifest only at sampled exports. | Open; the audit's script checked them. |

## Not fixed

- The simultaneous loss of two or three disks of a group rewinds its changelog, and neither the owner nor a restore
  detects the reused offsets. A running hash of the changelog in each footer would. `LostDisksIT` shows that a task over
  the lost regions stalls when all disks are empty.
- ZooKeeper has no rejoin rule for an old disk. By reading, a reverted epoch or retention time only stalls a task, but a
  pause or resume can still be acknowledged without effect.
- If every placement server moves, no standby is left at a known address. A long run with `new-port` can reach this.
- A compactor whose clock is ahead stores a future time in a retirement, which delays deletions by that long.

## Suspicions that were wrong

- A group that is added after a task has started loses nothing: its stream opens at the truncation point, which is below
  the task's hold. Groups are never removed.
- A skewed compactor cannot shorten the window: retention counts back from the compacted time.
- A segment that lands after compaction has listed past its name is kept, because deletion reads its footer.

Of the failures known from other systems, broken watches, control-plane outages and numerous locks had no direct test.
`ControlPlaneOutageIT` passed at once; `TimestampCloserTest` reproduced defect 1. The other scenarios were matched to
existing tests mostly by test name.

## Second audit

Another model, which wrote none of the audited code, read the later fixes and repeated the recorded run. It found no lost
write and no checkpoint that is too high. It found one true checkpoint that a restore would refuse, and wrote that fix
itself; nobody else has reviewed it. Since the first audit, a group with two erased disks stops for an override.

### Recorded runs

Both were `tidemark chaos --duration 3m --tls --encrypt`, checked by `chaos` itself and by the first audit's script. The
script reported 556 missing versions when one upload of the first recording was moved 5 s later.

| | Seed 92417, at 085c3ad | Seed 55103, at a814c70, after the fix |
|---|---|---|
| Rounds, region moves | 13, 615 | 12, 643 |
| Committed, aborted, unknown transactions | 45,570, 1,107, 0 | 41,146, 1,157, 2 (one had committed) |
| Versions required at a publish; at a delete | 959,048; 399,169 | 1,142,715; 338,962 |
| Checkpoint writes compared with their predecessor | 196 | 235 |
| Publishes, all by the latest claimant; owner changes | 133; 6 | 149; 12 |
| Incarnations; commands stored before their acknowledgment | 16; 41 | 19; 55 |
| Reads; transactions checked for timestamp order | 108,348; 46,677 | 99,604; 42,305 |
| Lag in the round without faults; longest recovery (both from `chaos`) | 3.0 s; 2.4 s | 3.2 s; 2.5 s |
| Maximum lag during a fault | 12.0 s | 37.8 s, in a 35 s partition with a cluster restart |
| Violations | 0 | 0 |

Storage rejected no checkpoint write in either run, so they say nothing about a deposed owner's late write. Neither
restored into a second cluster or dropped unsynced writes.

### Changes read

| Commit | Change | Result |
|---|---|---|
| 67be071 | The pre-copy continues through the changelog | Holds. A target at changelog position N has every write below N, and offsets are equal on all replicas. It skips earlier rows, and rejects a gap or an older read. A new leader starts the phase again. A move after an abort has a higher epoch, which erases the old rows. |
| 67be071 | A flush closes before it pushes | Holds: the watermark is still read at one applied position. |
| 085c3ad | A coordinator stops its server first | Holds. A command whose reply is lost is retried. |
| 6735c5a | ZooKeeper syncs its snapshots | Holds by reading. The commit has no test. |
| 9401c9e | An erased majority stops the group | Holds, except in the cases that [replication](../docs/replication.md) lists. |
| 07dd5fc, b7477b1, d2634c8, d8b6892 | Fixes 1 to 4 above | Hold. |
| 1afa63e | `FleetOperationsIT` stops its load gracefully | As strict: no assertion changed, and an exception in the churn now fails it. |

No store test resumed an install from the pre-copy's end position. The new `MoveTest` case fails if that position is one
too high, and if it is ignored. The simulation always starts the install from the beginning of the phase, so a temporary
copy was changed to resume as a node does. That change is not committed.

### Defect 6: a restore evicted the live run's parent report

Seed 901422 of the changed simulation published a checkpoint 9.6 s above the time that the footers proved. The move was
the first suspect, wrongly: the change had only altered the schedule. The unchanged simulation passed the same 6,000
seeds from 900000.

A footer's delta report needs its parent, and a restore kept the parents of three runs per node. Segments sort by closed
timestamp and then by a random run ID. After quick restarts, the live run's first segment preceded segments of three
ended runs, which evicted it. Its next seven deltas were undecodable. Every write was in storage, but the proof stopped,
so a restore to the checkpoint would have exited with status 3.

| Option | Result |
|---|---|
| Only raise the count | Rejected: compaction stores every parent, so ended runs would stay in its state forever. |
| Keep up to 64 runs for twice the longest delta chain (20 minutes), and three of any age | Chosen. `ReportChainsTest` fails without it. The changed simulation then passed seeds 900000 to 919999. |

The default 2,000 seeds did not reach this case, so run new seeds before a release.

### Not fixed

- The replay's other memory limits can also prove less than the owner did: 64 runs of a node, and 16 blocked or 64
  deferred reports of a group. No seed failed on them. They can refuse a restore, but cannot make one wrong.
- Two region moves that met a rolling restart in seed 55103 failed with `the client is closed` and were not retried.

## Third review

A model that had not written a814c70 read it. The fix is safe: evicting a parent can only make a delta undecodable, which
proves less. It was incomplete in two ways, both of which refuse a true checkpoint:

- A run's age came from its last report, but segments sort by the largest timestamp that the run has closed. One old
  watermark from a deposed leader made a live run look expired.
- A 65th run evicted the live one whatever its age.

bac1537, which another model wrote at the same time, removes both. Of the items listed as not fixed above, disk rollback
is in [disk-rollback.md](disk-rollback.md), and moved placement servers in [fault-runs.md](fault-runs.md).

## Fourth audit

A model that wrote no product code read the changes since release 0.1.0 (050bdc2), and repeated the recorded runs. It found
four defects and one hazard, all in code that was never released. It wrote a failing test for each defect, and reviewed
the fixes, which other models wrote. The runs after the last fix, at **385d609**, had no violation.

**Reading found all five, and the fault runs found none.** A run with defect 7 present passed both checkers, because its
data does not fill one 128 MiB file.

### Findings

| | Finding | Test | Fix |
|---|---|---|---|
| 7 | **A rolling snapshot could bring back a deleted key**, permanently, and verification passed. The builder skipped log files with no version after the previous snapshot, but read the others without a lower time bound. A file boundary between a delete and the older put dropped only the delete. | `RollingSnapshotTest` | 521964d filters log records by time |
| 8 | **An export or restore could return an old version.** The scan ignores the failure of a batch that the proof no longer needs, and a failed batch does not wait for its other files. One of them could add a sorted run after the runs had been made disjoint. | `ExternalSorterTest`; the race was not reproduced end to end | 1942b3a refuses late input |
| 9 | After a fork, a later report raised a region that a lock had held back, so an export returned half a transaction. | `BackupReaderTest` | b3d0c2a merges no report after a fork |
| 10 | After a fork, an earlier true checkpoint was refused if its proof needed a second pass. | `BackupReaderTest` | 754526b runs the passes, without the reused offsets |
| 11 | The write probe sent the initial body to the live `checkpoint.json`, create-only, while storage was failing. [MinIO can ignore conditions](https://github.com/minio/minio/issues/21603) at such a time, which would erase the checkpoint. | Not reproduced; `StorageCutOffIT` now checks the probe's object | 385d609 probes another object |

Defects 7 and 8 came from optimizations that skip work: a file, and the wait for a result. Each removed a condition on
which other code relied. A comment beside defect 7 said that the old versions were harmless, which was true of a whole log
and false of a subset of its files.

### Promises and their checks

The first audit's script now decrypts XAES-256-GCM, follows lineages, and compares each snapshot and compacted log with the
history. Before, it only required that every needed version exists and that none is invented, which defect 7 satisfies.

| Promise | Check against the recording |
|---|---|
| A checkpoint is true | At each publish and delete, storage holds every version of the window. At each publish, no stream has a hole. |
| A restore is exact | Four exports and a restore into a new 4-node cluster equal the history. Both times just outside the window are refused. |
| A checkpoint never decreases; only the owner publishes | Each accepted write is compared with its predecessor and its sender. |
| A removal is final; a reused name starts anew | The state is stored before its acknowledgement, no write follows it, and the start time is the task's own. |
| Lag recovers after a fault | `chaos` measures it after each round. No task fails, so no fork is reported falsely. |
| Commits are durable; timestamps increase | Every read, aborted ones too, saw the preceding commit. Timestamps are unique and follow real time. |
| Maintenance changes no restorable time | Each named snapshot and log has exactly the history's versions. Truncation keeps the retention. |
| Keys and values are encrypted | Every block file but `window` is. |

The script detected three planted errors: an upload moved 5 s later, early removal acknowledgements, and a deleted key
added to a snapshot.

### Recorded runs

Each was `tidemark chaos --duration 6m --tls --encrypt` at 385d609. The three ran at once, on 32 shared cores at a load
average of about 60, and together drew all 21 fault kinds.

| | Seed 636401 | Seed 636402 | Seed 636403 |
|---|---|---|---|
| Options | Defaults | 10,000 regions, 3,000 churn operations a minute | 8 kinds: pauses, disk loss, cluster kills, isolation, late and unanswered writes |
| Rounds, region moves | 24, 1,246 | 20, 6,476 | 30, 1,246 |
| Committed, aborted transactions | 88,509, 2,424 | 97,492, 1,917 | 87,975, 3,337 |
| Reads checked | 211,854 | 228,806 | 212,612 |
| Incarnations, acknowledged commands | 29, 81 | 29, 84 | 28, 86 |
| Publishes, claims from another owner, deletes | 520, 7, 729 | 553, 13, 839 | 541, 7, 814 |
| Versions required at a publish; at a delete | 2,909,542; 1,640,423 | 3,107,424; 1,857,073 | 3,018,613; 1,596,536 |
| Snapshots, compacted logs, delta footers | 34, 66, 907 | 35, 64, 980 | 35, 67, 876 |
| Rejected checkpoint writes; after a removal | 14; 5 | 11; 2 | 34; 13 |
| Lag in the first round, without faults; longest recovery | 4.4 s; 3.1 s | 7.1 s; 5.6 s | 4.5 s; 3.1 s |
| Maximum lag during a fault | 22.9 s, cluster killed | 37.8 s, uploads blocked for 35 s | 13.1 s, storage paused for 10 s |
| Churn operations that failed or could not start | 0 | 209 | 0 |
| Violations, by `chaos`, the script and the restore | 0 | 0 | 0 |

Seven earlier runs, with 534,156 commits, had no violation by the product either: seed 610301 at dfdd669, 617201 to 617203
at b3d0c2a, and 626301 to 626303 at 754526b. In them, storage rejected eight writes of a deposed owner; the final runs had
none. They raised two false alarms in the script, whose checks were corrected without a second review:

- A refused `task start` left its initial `checkpoint.json`, as in defect 5. Only that unclaimed object is now exempt.
- Seven create-only PUTs appeared to succeed twice. MinIO had been killed during each, and the proxy records status 200 if
  it then reads the same bytes back. A repeat must now have the same bytes and have lasted as long as such a read-back.

### Other experiments

Their scripts and the two random tests are not committed.

| Suspicion | Experiment | Result |
|---|---|---|
| The packed coverage map or its streaming merge raises a span | 400 seeds of 80 reordered delta reports, with up to 2,500 binary keys, against an array, at dfdd669 | Equal after every batch |
| Maintenance fails at other file boundaries | Random compactions, snapshots and truncations with files of a few records | 6 of 30 seeds failed before fix 7, and 0 of 60 after. A first version, with random snapshot times and more overwrites, missed it in 10 seeds. |
| The restore shuffle or linked SST files lose data | 5 million records into 20,000 regions, with two node kills during the load; then all nodes killed and one disk erased | The checksum matched at each step |
| Released data no longer opens | The AES-GCM bucket of seed 55103 was exported, verified, compacted and restored | Equal to its history |
| Lineages, periodic closes or cleanup jobs break a rare schedule | Simulation seeds 6260000 to 6271999, at 754526b | Passed |
| A test no longer detects its bug | `check-planted-bugs` at 385d609 | 38 of 38 caught |

By reading, these hold: report decoding on the event loop, `RegionFilter`, early flushes, wait-die on lock memory, deferred
commands, and the collection of commit records and aborted imports.

No fault test has become less strict since 050bdc2, and no fixture has changed. Seven test methods were renamed or replaced
with their code. `new-port` moves every placement server and coordinator again. The test of three erased disks now first
waits for their recorded progress and expects the groups to stop; a second test covers a loss that ZooKeeper does not show.

### Not covered

- Dropped unsynced writes, several machines, Amazon S3, a cluster of mixed releases, and the performance targets.
- No recorded transaction had an unknown outcome. The runs had one compactor, no fork, and too few nodes for a standby's
  warm-up. Tests are the only evidence for those.
- The changes to `cli`, `launcher` and the benchmarks were not read.
- After a fork, a time that was published after the loss can still hold part of a transaction; see the
  [limits](../docs/safety.md#limits).

## A false diagnosis after the fourth audit

The test suite on two cores failed once, in `StallDiagnosisIT`. A new owner merges reports before it has read the stored
checkpoint, and until then compares each group's retention with the task's start time. Status therefore said
`history_unavailable` for a healthy backup, for as long as that read took. Nothing stored was affected. Status now omits
that reason until the owner knows the checkpoint. The first guess, that the test had read an unpublished checkpoint, was
wrong: the retained bucket held the expected time.

Another model reviewed the fix (fe36c27) and checked a 2-minute run with seed 738291: 11 rounds, 31,507 commits and no
violation. It noted that the reason can still appear for an instant, between the claim and the rise of the owner's floor.
