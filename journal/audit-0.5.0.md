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
  be decoded afterward. A restore to that instant would fail with status 3 until a later report proves it. Commit 3f43aae5 fixed that.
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

## Fourth audit: every fault on every role

A fourth model, which wrote none of the product's code before this audit, filled the gaps of the fault matrix and then repeated the audit on
45f41018. It wrote the fix of finding 1, which therefore had no second reader. All runs shared 32 cores with other work, at load
averages of 70 to 310, so the times are indications only.

### Promises

| Promise | Check | Result |
|---|---|---|
| Exact restore, monotonic checkpoint, fenced publish, final removal | Every recorded upload, publish, delete and acknowledgement; exports and restores against the history | Held |
| Maintenance deletes nothing that the window needs | The objects that exist after each delete | Held |
| No acknowledged commit is lost or misread, also after a power cut of all nodes | Every read, and the final scan | Held |
| Timestamps increase across failovers | The real-time order of all commits | Held |
| A duplicate process is harmless | A clone of each role | Finding 1 |
| Old, empty or damaged disks of nodes and metadata servers lose nothing | The same checks | Held |
| Commits and the checkpoint go on under one fault | The lag and commit rate of each round | Held, but see "Failed checks" |
| An upgrade under load works with old clients | Two upgrades from 96ca237 | Held |
| A damaged backup or a fork never restores wrongly | Planted bugs only | Not run on a cluster |
| Status names the cause | Seen only for a node's full disk | Otherwise not checked |

### Fault matrix

`old` means that `chaos`, a test or an earlier audit already covered the cell, and `new` that this audit ran it first. Each `new` cell ran under
contended load, with compaction, TLS and encryption. "Standby" is a placement server, coordinator or metadata server that does not lead.

| Fault | Node | Uploader | Owner | Standby | Placement | Metadata | Compactor |
|---|---|---|---|---|---|---|---|
| Crash, pause | old | as node | old | old | old | old | old |
| Power cut, alone and with all others | new | as node | new | new | new | new | new |
| Clock off by an hour | new | as node | new | old | old | new | old |
| Full partition | old | as node | old | old | old | new | old |
| One-way partition | old | as node | old | old | old | new | new |
| Large packets dropped | old | as node | new | new | new | new | new |
| Empty disk | old | as node | old | old | old | old | old |
| Old disk | old | as node | old | old | old | old | new |
| Damaged disk | old | as node | no state | not run | not run | old | no state |
| Hung `fsync` | old | as node | old | new | old | old | old |
| Full disk | old | as node | old | new | old | old | old |
| No memory, threads or descriptors | old | as node | old | old | old | old | old |
| Duplicate process | old | as node | old | old | old | new | old |
| Reused address | old | as node | old | not run | old | old | not run |
| Extreme settings | new | as node | new | new | new | new | new |
| Wrong certificate | old | as node | old | new | old | old | old |
| Wrong keyset | old | as node | old | not run | no storage | no storage | old |
| Wrong mount | old | old | old | new | no storage | no storage | old |

No fault picks the node that is the uploader at that moment; only `CombinedUploadIT` does. Many `old` cells had been checked by hand, for 8 s
and for safety alone. `chaos` now draws most of them, and `--round` injects a chosen fault into a leader or a standby. The wrong keyset is still not
in `chaos`, because all its processes share one path.

### Two ways to cut the power

| Way | Finds | Misses |
|---|---|---|
| A preloaded library records each write and sync, and `chaos` reverts the unsynced writes, or half of their pages | Missing file syncs and torn files | Missing directory syncs, and what an earlier run of the process left unsynced |
| One loop device for each data directory and one for `file://` storage. The processes are stopped, and each file system is shut down without a flush. | Whatever a real file system drops | Pages that reach the device out of order |

The library went into `chaos`, because it needs no root. The loop devices were a script outside the project. In each of their cuts, a file that
was written without a sync just before was lost, which shows that the cut worked. MinIO was killed, but its disk was never cut.

### Findings

1. **A cloned metadata server joined the ensemble beside the original.** The systemd unit listens on all interfaces, so the clone of a machine starts.
   It passed the vote gate like any restart. ZooKeeper counts either process as the same voter, so {1, clone of 3} and {2, 3} are both quorums. By reading,
   that permits two placement leaders. A test showed both processes serving; no loss was reproduced. A server now asks its peers which run answers at its
   configured address, and exits if it is another. Asking that address itself would fail, because a clone resolves its own host name to itself.
   What remains: a clone does join while the original is unreachable, and exits only at its first check after a peer that it reaches can reach the original again.
   That was [reproduced and closed later](metadata-vote-gate.md#clones).
2. **Faults that begin with a restart met only standbys.** A coordinator or placement server with a wrong clock never led in `chaos`. It is now promoted.
   A restarted node leads only after `store.leader_return_delay`, so the later runs lowered that to 2 or 5 s.

**A client of 0.4.0 can still reach another cluster**, and no safe default closes that. It sends nothing that names its cluster. A new cluster could refuse
such clients, but an upgraded one must accept them, so the gap would stay between those. And the cluster that replaces a lost one is new, so it would refuse the
applications in the middle of a recovery. The fix is the current client.

### Runs before the final commit

| Run | Faults | Result |
|---|---|---|
| `chaos`, seed 1 | 9 chosen rounds: power cuts, hung disks, metadata partitions | No violation |
| `chaos`, seeds 11, 12 and 13 | 88 chosen rounds, each with one fault | No safety violation; see "Failed checks" |
| `chaos`, seed 14 | A node's clock and certificate | No violation |
| Btrfs, seed 501 | Power cuts of one process of each role, and four of everything | The store, the storage as each full cut left it, and a restore equaled the history |
| Ext4, seed 502 | A real full disk on a node, a metadata server and a placement server | The checkpoint advanced; `node list` named the node's disk; store and restore exact |
| Upgrade from 96ca237, seed 601 | Twelve restarts and a kill | The old clients committed all 20,020 payments; store, nine dry runs and three restores exact |
| Simulation, 2,000 seeds from 7,100,000, at 0387ccce | | No violation |

### Failed checks

These came from the runs with seeds 11 to 13, which lasted 12 to 20 minutes at load averages up to 310.

- The lag reached 24 s in one round with a node's clock off by an hour, against a limit of 10 s, and 26 s in a round with extreme settings, which has no limit.
  The second peak came after the fault had ended, while relayed and direct uploads timed out.
- In all three runs, `backup copy` fell behind the retention of 45 s, and correctly refused to continue.
- Moves as files queued up and timed out from about the fifth minute. After a restart, a node needed up to 2.5 minutes to become healthy.

A lack of CPU time in the process that runs all proxies is the likely cause, but it was not proven. At a lower load, four rounds with the wrong clock had a lag of
at most 4.1 s. Two of them came after seven minutes of the same workload, in which the copy kept up; that run was stopped before its recording was checked.

### Runs on 45f41018

Every `chaos` run had TLS, encryption, compaction, four shared keys, rollbacks, 300 writes a second and 100 region changes a minute. The first four divided the 49 kinds of
fault among themselves, and each kind was injected at least once.

| Run | Faults | Result |
|---|---|---|
| `chaos`, seeds 920601 and 920604; three metadata servers | 17 and 13 rounds | No violation |
| `chaos`, seeds 920602 and 920603; five metadata servers | 13 and 18 rounds | No violation |
| `chaos`, seed 920605; five metadata servers | Power cuts of each role and three of everything, hung disks, a metadata clone, the compactor's old disk | No violation; lag at most 7.4 s under a fault of one process |
| `chaos`, seed 920606, at 7903b2a4, which has the same product code | Power cuts of a node and two of everything, a kill and a pause | No violation |
| `chaos`, seed 930701, at 888df140, run afterward by an author of the code | A full disk on each kind of standby; a foreign process for two standbys and the compactor | No violation; lag at most 0.7 s |
| XFS, seed 920621 | Power cuts of one process of each role, and three of everything | The store, the storage as each full cut left it, and a restore equaled the history |
| Upgrade from 96ca237, seed 920611 | Twelve restarts and a kill, under two old clients and a current one | All 18,005 payments committed; store, nine dry runs and three restores exact |
| Simulation, 1,500 seeds from 9,206,000 | | No violation |
| Planted bugs | 97 patches | All caught |

`check-planted-bugs` was too slow at this load, and was stopped after 12 patches, all caught. The other results come from a script that compiles only the patched files
and runs the same check. It also ran each unit test without its patch.

Reading the changes since f94df50e found no wrong answer. It covered hedged checkpoint writes, idle timeouts, the base snapshot, the backlog limit, retention, task updates,
copies, the checksum of `backup verify`, most of rollback and the client's transaction limit. It did not cover the etcd adapter or the renames.

### Replaced tests

| Test | Verdict |
|---|---|
| `HeapBudgetTest` | As strict. One case now gives its two tasks different ranges, because equal ranges rank by age. Its four assertions are unchanged, and a new case covers equal ranges. |
| `OwnerChangeIT` | As strict. It holds the hedge too, so only the successor's claim can reject the late publish. |
| `RequestHedgerTest` | A range of the same width, for the new percentile. |

### Not covered

- The cells marked "not run", a power cut of MinIO's disk, and separate machines.
- The proxy between metadata servers holds bytes back, so it does not reproduce TCP's retransmission backoff.
- The target of 4 s across one failure was not measured: the limit of `chaos` is 10 s, and apart from the failed checks, a fault of one process took up to 9.5 s.

### Wrong guesses

Reading suggested that a clock that steps on a running placement leader could raise the timestamp bound before the next comparison, and that one node with a huge
`disk_reserve_bytes` would fail the tasks. The nodes' readings advance with the monotonic clock, and the task kept running. The first version of the `wrong-certificate` fault
waited five minutes for a process whose health check could never pass.

## Fifth audit: the last cells and the last fixes

A fifth model, which wrote no product code, ran the cells marked "not run", read every code commit from 8c2167a2 to 0d162229, and ran `chaos` on 7681e218.
The runs had 4 or 8 of 32 shared cores, at load averages of 45 to 201, so the times are indications only.

### The remaining cells

These ran on a2d62fc2, with three nodes, TLS, encryption, compaction and four shared keys. After each fault the leader was killed, so that the faulty standby took over.
All 26,287 payments committed. The store, seven dry runs and one restore into a new cluster equaled the history. The checkpoint and its epoch never fell in 2,302 samples.

| Fault | Largest lag | Where the cause appears |
|---|---|---|
| A placement server's `timestamp-bound` has a flipped bit, holds random bytes, or is unreadable | 2.6 s | Only in its log |
| A standby coordinator's data directory, which holds no state, is replaced by a file | 4.4 s | Only in the error of its next start |
| A standby coordinator and the compactor exchange addresses | 2.4 s | Not in status |
| A standby placement server and the compactor exchange addresses | 0.5 s; a stall after the kill | Not in status (finding 4) |
| A standby with a wrong keyset becomes the owner of a running task | 3.7 s | Not in status; see findings 2 and 3 |

### Findings

None is a wrong checkpoint, a wrong restore or a lost commit.

1. **A failed write left its temporary file.** A placement server leaked about one a second. Fixed in d2ec4362.
2. **An owner with a wrong keyset stalled a base snapshot** without resigning, and status named a healthy node. Fixed in 1176f290.
3. **`task start` through such a coordinator succeeds, and permits only its key.** Every node then reports a wrong keyset, and `keyset add` refuses
   the right one. The task must be removed and started again. This is documented, not fixed.
4. **Status does not name an unreachable placement service.** With no placement server at a configured address, it showed only `no_report` for each node. Open.
5. **A new test class overwrote `NarrowReadTest`** and its four tests. Restored in 5d657e5a.
6. **One reset connection could admit a cloned metadata server**, which took the leader for one of 0.4.0. This was found by reading, and has no test.
   Since 25681c3e it needs a leader that has never answered that clone.
7. **`chaos` reported its own warm-up transaction as a violation**, because the history lacks it. Seed 940801 failed that way. Since 7681e218 no task starts before
   that transaction; the checker is unchanged.

### Promises

| Promise | Check | Result |
|---|---|---|
| A checkpoint is durable, and a restore is exact | The objects at each publish and delete; exports against the history | Held |
| The checkpoint never decreases | 5,580 checks | Held |
| Only the current owner publishes | 8,364 checks | Held |
| A removal is final | 13,007 checks | Held |
| A healthy task lags by at most 30 s | The lag fell below 4 s within 6.1 s after each round | Held |
| No commit is lost or misread, timestamps increase, and a rollback is atomic | 71,355 payments, 19 rollbacks and the final scans | Held |
| Under one fault, commits and the checkpoint go on unaided | The lag and commit rate of each round | Held in `chaos`; finding 3 is an exception |
| Status names the cause | The cells above | Not met |

Every `chaos` run had TLS, encryption, compaction, five nodes, four shared keys, 300 writes a second and 100 region changes a minute. Together they injected all 49 kinds of fault.

| Run on 7681e218 | Faults | Load average | Result |
|---|---|---|---|
| Seed 950901; five metadata servers | 22 rounds, drawn from all kinds | 71 to 137 | No violation |
| Seed 950902 | 21 rounds, drawn from the remaining kinds | 91 to 201 | No violation; 407 payments aborted and 768 dropped |
| Seed 950903 | A power cut of everything, a kill and a pause | 142 to 159 | No violation; 257 payments aborted and 161 dropped |
| Upgrade from 96ca237 under a client of 0.4.0 | Eleven restarts | 74 at the end | All 3,295 payments committed; store and export exact |

The two runs with aborts each stopped the whole cluster once; the aborts were not examined further. The lag reached 7.4 s with one node on a wrong storage location.

### Replaced tests

| Test | Verdict |
|---|---|
| `BucketRecoveryIT` | As strict: the same two bounds, as separate assertions. `transaction_count` went with its field. |
| `ClusterCommandsIT` | As strict: the same refusal and exit status, with the new message. |
| `VoteGateTest`, `BacklogLimitTest` | Stricter: the clone must not serve, and a second setting is wrong. |
| `RestoreTest`, `RetentionTest` | As strict: one rejection reason and one setup follow intended changes. |

### Not covered

The fixes of findings 1 and 2 were read, and not run again by this audit. It ran no planted bugs, no simulation, nothing on etcd and nothing on separate machines.

### Wrong guesses

Reading suggested that the new `committed_restore_ids` could make replica digests differ after an upgrade, and that a parallel etcd watch could start at a compacted revision and
lose its deletes. A digest does not cover that field, and the reader checks the key count after any compaction.
