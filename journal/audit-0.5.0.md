# Safety audit of 0.5.0

This is a model audit of the fixes for identity, metadata, integrity, storage location, keys and retention since 0.4.0. The
model that did it wrote none of that code. It also ran, but did not read, the lag work that landed meanwhile. Every run used
3 to 6 nodes on one shared, overloaded machine, so the times below are indications only.

## Promises

| Promise | Check | Result |
|---|---|---|
| A checkpoint is restorable, and a restore is exact | Exports at sampled checkpoints against the clients' history; the `chaos` checker | One violation, fixed (finding 1) |
| The checkpoint never falls | `checkpoint.json` read every 100 ms; every recorded PUT | Held |
| Only the current owner publishes, and not after a removal | Every recorded PUT and acknowledgement in `chaos` | Held |
| No acknowledged commit is lost or misread | Final scans, reads and timestamp order against the history | Held |
| With one fault, commits and the checkpoint go on unaided | Publishes while the fault lasts | Two stalls (findings 4 and 5) |
| Status names the cause | `task status` for a wrong mount, keyset or clock | Held for nodes; see "Open" |
| A cluster of 0.4.0 upgrades under load | Two upgrades | Held |
| No object is deleted before its replacement is checked | Reading, and a test | One violation, narrowed (finding 2) |

## Findings

1. **An empty mount disabled the key check.** A node that started on an empty mount found no key record, and took the task for
   one of 0.4.0, which permits every key. Once the mount was repaired, it uploaded under its foreign key until its next
   refresh, up to 30 s later. The owner found those objects and published. On a cluster, status stayed green and four of five exports
   failed with "wrong encryption keyset". Absence was taken as permission, which the rest of this release avoids. An absent record
   now counts only beside `checkpoint.json`. Rereading the record when the handle changes would not have been enough, because a
   sealed segment is retried until it lands. With the fix, status names the node and every export is exact.
2. **A same-size overwrite of a compacted file passed the inventory**, so garbage collection deleted the segments behind it. The
   inventory now reads the footer of each file that is newer than its manifest. Refusing such files would condemn intact copies,
   and reading every file again would double the compactor's reads. Damage that keeps the footer or the modification time
   still needs `backup verify`.
3. **`chaos` could not check its own recording**, first with `--encrypt` (the key record is not encrypted), and then at all (combined
   objects). Both are fixed, and the two recordings were checked afterward with the same rules.
4. **An owner without file descriptors stalled the checkpoint** for the whole 27 s of the fault, in the first run. By reading, it had to
   connect to a standby before it could resign. Two later runs, one with the progress rule, had a lag below 1 s, but they limited the owner alone.
5. **An owner on an old copy of the storage stalled it for 32 s.** Its healthy successor resigned in turn: the compactor, with a
   grace period of 5 s, had deleted reported segments that the copy still held. The location probe now uses each leader's
   newest object, and one repeat had a lag of 0.9 s.

## Fault matrix

`x` means that the fault was injected under recorded load, and that the exports or the store then equaled the history.
Most rows hit the active process of all five roles at once, for about 8 s. A hung or failing disk and a thread limit came from a
preloaded library, descriptor and file size limits from `prlimit`, and a lack of memory from a restart with a 12 MB heap.

| Fault | Node | Metadata | Placement | Coordinator | Compactor |
|---|---|---|---|---|---|
| Kill, pause, clock 120 s behind | x | x | x | x | x |
| Clock 1 h ahead | | | x | | x |
| Empty, old, full, hung or failing disk | x | x | x | x | x |
| Flipped bit | x | x | | | |
| No threads, descriptors or memory | x | x | x | x | x |
| Foreign certificate, wrong `cluster_id` | x | x | x | x | x |
| Duplicate process | x | | | x | x |
| Reused address | x | x | x | x | |
| Wrong keyset, empty mount, old copy as mount | x | no storage | no storage | x | x |
| Partition | x | x | x | x | x |

The reused addresses of metadata, placement and coordinator come from one scenario, in which a new cluster replaces a lost one
at the same ports while two old nodes survive. Not tried: the blank cells, the loss of unsynced writes, links that drop only
large packets, and five metadata servers. A short limit on threads or descriptors harms only a process that needs a new one.

The seven scenarios that lost commits or returned wrong keys on 0.4.0 now pass: a duplicate name, a reused address, survivors
of another cluster, an old ZooKeeper disk, and a flipped bit in a ZooKeeper log, an SST file and a snapshot's metadata.

`chaos` ran with four shared keys at 5 payments a second each, which is not its usual workload:

| Seed | Faults | Rounds | Violations |
|---|---|---|---|
| 90211 | Identity, metadata, disk and location faults; encrypted | 12 | None |
| 55871 | Drawn from all kinds; TLS, encrypted | 15 | None |
| 31337007 | Drawn from all kinds; encrypted | 6 | None |

The first two recordings were checked after finding 3, against a bucket rebuilt from the recorded writes and without the final
scan of the store. Their replicas compared digests every 10 s, and none was falsely outvoted.

## Upgrade

Eleven processes of 0.4.0 with TLS, an encrypted task, a paused task, a compactor, churn and a client of 0.4.0 were restarted one
at a time, in two different orders. The mixed cluster published after every step, with a lag of at most 2.7 s and no pause in
commits above 2.2 s. Version 2 activated only after the last process. All 7,657 and 9,734 transactions committed. The store, five
exports, the resumed task and a restore into a new cluster equaled the history.

## Scenarios through the CLI

| Scenario | Result |
|---|---|
| One node has a rotated keyset | Status names it, its group moves and later returns; lag 3.6 s |
| A name is removed and started again | `backup changes` and `backup verify` list both incarnations and fail |
| A renamed copy is compacted | It stays exact, also when moved away from the original |
| Placement and compactor 1 h ahead, retention 10 m | No time is lost, and `backup check` fails |
| One task paused under churn for 100 s | The other's median segment stays at 1.1 to 1.4 kB; there was no run of 0.4.0 to compare |

## A peer's shutdown record as its answer

A replica accepts a stopped peer's shutdown record in place of that peer's answer, which the model of the rejoin rule did not
cover. The model was extended so that a surveying member may keep a record and use it at any later time. No committed entry is
lost with three terms, one entry and three restarts (227,606 states), or with demotion, two terms, three entries and two restarts
(981,996 states). A control that keeps the record across the reader's own restart loses an entry in six steps. The model's surveys
are atomic, so it does not check the order of reading records before answers.

## Replaced tests

Every changed or deleted assertion was read. All but two changes are as strict as before, or follow an intended change.

- `BackupMaintainerTest` allows `earliest_ts` to be one compaction interval earlier. The limit that protects data is still exact,
  and `RetentionTest` asserts exact values.
- Five planted bugs name a unit test instead of the simulation. Those tests catch all five, but nothing shows any longer that the
  simulation would.

## Open

- A task that 0.4.0 started permits every key until `keyset add` runs. So does any task whose key record is deleted, for a process
  that starts afterward.
- With a sole placement server 1 h ahead, `task status` showed no lag and no blocker. This run preceded the clock check.
- By reading: a removal is confirmed in the owner's storage location, so an owner on an old copy would confirm it there.
- A read error that passes counts as damage, so an intact replica is rebuilt. The other voters must be intact first.

## Wrong guesses

Reading suggested that new nodes would register again a task that a coordinator of 0.4.0 had removed, and that an empty segment
list would bypass the owner's check. The first is guarded by the protocol version, and a current agent never sends the second.

## Second audit: the lag work

Another model, which wrote none of the code, read the changes for lag: later commits and floors, combined uploads, overlapping
flushes, found segments, moves as files, the timestamp handoff, deposed leaders, relayed calls and wait queues. The reading found
no way to a checkpoint that is too high, a wrong restore, a lost or doubled commit, a stale read, a repeated timestamp, diverging
replicas or wider rights through a relay. It extended no model, and it missed the joined offsets of a reopened stream, which the
simulation found.

### Findings

1. **After a placement failover, a client learned one route per lookup.** Two changes were each right alone: a new leader indexes
   only the keys that a lookup names, and missing keys were later left out of that list, because pages answer them. In a test,
   200 keys took 200 lookups until the whole index was built. They now take fewer than five.
2. **`chaos` never contended for a key**, so wait queues ran under no fault. It now pays into four shared keys.
3. **`chaos` never moves a region as files**, because its regions are smaller than 8 MiB. That remains so; a separate run covered it once.

### Runs

| Run | Faults | Result |
|---|---|---|
| 42 move commands for one large region under load; 815 MB of files; TLS, encrypted | Six kills and two pauses, of nodes and placement servers | The store and four exports equaled the history; all 8,636 digests matched |
| `chaos`, seed 40417, TLS | Seven rounds of link, clock, location and process faults | No violation; lag at most 2.8 s |
| `chaos`, seed 77023, encrypted, at ee23811 | Two rounds, drawn from all kinds | No violation; lag at most 2.8 s under the faults |
| Upgrade from 0.4.0 under load, at ee23811 | Eleven restarts, then a kill | All 7,971 transactions committed; store, exports and restore exact; lag at most 2.7 s |

The first two runs preceded the last changes. With seed 77023 the machine's load average reached 150. The first checkpoint had a lag of
24.9 s and commits a p99 of 25.7 s, and their cause was not examined. A second seed with all kinds of faults was not run.

### Replaced tests

- `ParserFuzzTest` is as strict: its store returns the same damaged bytes, and any other request fails the test.
- `RestoreFaultsIT` makes the same assertion, on a file of its own restore, and fails if there is none.
- `TermWatchdogTest` keeps the exact 30 s limit of `OwnerWatchdogTest`. The test for a rebuild went with its mechanism.
- `NodeCutOffIT` is stricter: it needs two advances, and an owner that reaches only ZooKeeper must still resign.
- `OwnerChangeIT` and `StallDiagnosisIT` switch relays off, and six classes switch combining off, to keep their faults effective.
  They assert the same, but no longer for the defaults. Those rest on `CombinedUploadIT`, `NodeCutOffIT` and `chaos`.
- The checker accepts an unknown outcome at or above its requested timestamp, as the new contract does. It must still be whole.
- Weaker: no test covers a node that lacks CPU time since its detector was removed. `PlacementServerTest` now covers only the
  clean handoff; the wait for an unreleased bound is left to `TimestampOracleTest` and the system tests.

### Open, by reading

- `found_segments` is written before version 2 is active. Release 0.4.0 ignores the field, and its checksum covers it.
- A final watermark ignores a lock whose primary is in the same group and allows a later commit. That is true, because the primary
  commits above the closed timestamp wherever it moves, but it goes beyond the first design, whose final watermark counts every lock.
- Compaction saves only the newest report of a run. A delta that a full report has overtaken, and whose watermark is higher, cannot
  be decoded afterward. A restore to that instant would fail with status 3 until a later report proves it. It was not reproduced.
- Any client can mark an operation as urgent, which exempts it from the concurrency limit.

### Wrong guesses

Reading suggested that a successor could issue timestamps without voiding its predecessor's release, that queued files could make
digests differ, and that acknowledgements could race with the flush loop. Every renewal writes the bound, a digest ingests the queue
first, and the two threads share only the fields that the lock guards.

## Third audit: stored locks and maintenance at scale

A third model, which wrote none of the code, read the decision log, idle tasks, paged manifests, snapshot thinning, the resumable
base snapshot, the confirmation of removals and the group IDs, at 7b3b4542. It checked the promises in the first table again, except for status.
It did not read `backup copy` or continued backups, which landed meanwhile. The load average was 10 to 85 on 32 cores.

### Findings

1. **An owner published an earlier owner's base manifest without a check.** If a data file is missing or damaged between that manifest
   and the first publish, as in a partial copy of the bucket, the new owner notices and scans the range again. Its create-only write of the
   manifest was then rejected, and it named the old one, so no time was restorable. Release 0.4.0 has the same code. A unit test reproduces it; no cluster run did.
   After a rejection, the owner now stores its manifest under a unique name and publishes that. Checking the old manifest instead would
   read all of its pages, and would still need this path.
2. **`chaos` could not check its own recording, for the third time.** It decoded the new `verification.json` as a block file, and
   exited with status 3 before it had checked a publish. The cause was a list of names to skip. It now lists the names that a restore reads.

### Runs

Every `chaos` run had TLS, encryption, compaction, five nodes, 600 writes a second and 6 minutes of faults. All runs preceded the fix of finding 1.

| Run | Faults | Result |
|---|---|---|
| `chaos`, seeds 810301 and 810302 | 28 and 26 rounds, drawn from all kinds | No violation |
| `chaos`, seed 810311; five metadata servers; locks stored from 30 ms | 19 rounds, drawn from all kinds | No violation |
| `chaos`, seed 810312; five metadata servers | 17 rounds of old disks, metadata rollbacks, late writes and cut links | No violation |
| Three nodes, 50 transactions a second | `fsync` hangs on a leader for 90 s | All 4,907 committed; store and export exact; lag at most 0.2 s, sampled every 10 s |
| One network namespace per process | Three metadata servers cut apart for 60 s | Commits resumed 3.4 s after the healing; no state was compared |
| Upgrade from 0.4.0, order from seed 4101 | Twelve restarts | All 7,860 recorded transactions committed; lag at most 4.2 s |

The first two recordings were checked after finding 2, against a bucket rebuilt from the recorded writes and without the final scan of the store.
Old disks hit nodes, metadata servers, placement servers and a coordinator; these seeds drew none for the compactor.
`chaos` still has no hung `fsync` and no partition between metadata servers: one needs a preloaded library, and the other a proxy for ZooKeeper's peer ports.

The upgrade had TLS, churn, a compactor, and two encrypted tasks that 0.4.0 had started, one of them paused. Two clients of 0.4.0 ran
throughout, with long and abandoned transactions, and a current client with shared keys joined halfway. Locks were stored from 30 ms.
The checkpoint never fell. The store, 23 dry runs of a restore, and three restores into new clusters equaled the history, at times before,
during and after the upgrade. Release 0.4.0 exported the mixed log exactly, and refused it by its format version once version 2 was active.

### Replaced tests

| Test | Verdict |
|---|---|
| `KeyRecordTest`, `BackupAgentTest` (missing keyset) | As strict. Only their setup changed, because an absent key record no longer permits every key. Five cases are new. |
| `HeapBudgetTest` | As strict: exact counts on both sides of the new limits, and a new case for counted bytes. |
| `TaskLimitIT` | The same assertions. It needs more splits to reach the new limit. |
| `alerts_test.yml` | As strict: the same evaluation times, for the new threshold and the new metric. |
| `LatestProvableTest` | New, and never changed. It compares each result with the history. |
| `DeferredFilesTest` | The state is still exact, and the bound on sorted bytes is tighter. The deferred size is now checked within 1%, from samples, instead of exactly. |
| `BackupChecker`, `CommitHistory` | Wider by exactly what stored locks allow: an unexpired lock stands for a record, and a checkpoint also needs its decision. The comparison of joined writes with the history is new. |
| `DurabilityChecker` | The same exception, by key, value and commit timestamp, checked again after each publish and delete. It does not check the join's 15 s limit or the delta chain; the exports do. |

### Wrong guesses

Reading suggested that a group without a stream could truncate a late record, that two attempts could share the start timestamp on which
the join depends, and that compaction could save a report whose lock it then deletes. A chunk carries the raised bound of its late
records, every attempt fetches a timestamp, and the replay state ends before the first unexpired lock.
