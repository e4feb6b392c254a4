# Safety audit of 0.4.0

This is a model audit. A model that wrote none of the code read every product change from 0.3.0 (fa4672b) to 5fd2c7f, and
ran the experiments below. It found no checkpoint that is too high, wrong restore, lost write or diverged replica. The
[earlier audits](audit.md) list the promises and describe the checking script, which is unchanged. No script is committed.
All runs were on 24 shared cores.

## Findings

| Finding | Evidence | State |
|---|---|---|
| The owner suspended its only task at an estimate of 65% of the heap, although no other task gained. It also kept an older paused task instead of a running one. | Reading | Fixed in 5fd2c7f; the auditor only read the fix |
| While a leaderless rejoin held a publish, the status said `publish_failing`. | All nodes down for 20 s, with a flush interval of 20 s | Fixed in 5fd2c7f; the same experiment shows `no_report` |
| Nodes of 0.3.0 do not record a leaderless rejoin, so the protection starts only after the upgrade. | Reading | In the changelog |
| `ScanSchedulerTest` asserted that the segments of one node go to one worker. That rule moved to `ScanPipeline` without a test. It affects only speed. | Reading | Open at 5fd2c7f |
| A pause that interrupts a retried read of a base snapshot logs an uncaught `FailsafeException`. | Seed 1247101, and a log of the previous audit | Open; no other effect was seen |

The other changed tests keep their assertions.

## Recorded runs

Each was `tidemark chaos --tls --encrypt` with five nodes, for 3 or 4 minutes.

| Seed | 1247101 | 1247102 | 1247103 | 1247104 |
|---|---|---|---|---|
| Commit | 0b79d3c | 0b79d3c | 0b79d3c | 5fd2c7f |
| Difference from the defaults | | Only kills, old and empty disks, silent streams, one-way partitions, blocked uploads and late writes | Raft snapshots every 2 MB | |
| Rounds; restarts of the whole cluster | 17; 0 | 18; 3 | 17; 1 | 15; 1 |
| Committed transactions | 65,076 | 48,680 | 46,464 | 46,839 |
| Publishes, claims from another owner, deletes | 451, 2, 597 | 256, 5, 564 | 368, 2, 430 | 335, 8, 433 |
| Lag without faults; longest recovery | 2.5 s; 2.4 s | 2.9 s; 2.6 s | 2.8 s; 2.8 s | 2.3 s; 2.2 s |
| Maximum lag | 13.6 s | 14.6 s | 11.6 s | 8.7 s |
| Violations | 0 | 0 | 0 | 0 |

Four exports and one restore of each run equalled the history. In seed 1247102, storage rejected two writes of a deposed owner.

## Restores

Release 0.3.0 generated 11.2 million records and built a rolling snapshot. The script computed the expected 3,647,516 keys
from the original segments. After each restore, all nodes were killed and every key was compared. One disk was then erased,
and each node led its groups in turn for a checksum.

| Fault during the load | Node heap | Commit |
|---|---|---|
| One node killed | 1,500 MiB | 0b79d3c |
| The command killed three times | 256 MiB and one processor, which gives the largest requests | 0b79d3c |
| All nodes killed three times | 512 MiB and two processors | 0b79d3c |
| Two nodes killed in turn; 3,000 regions | 256 MiB and four processors | 5fd2c7f |
| One node killed; the encrypted backup of the upgrade below, 1,174,822 keys | 1,500 MiB | 0b79d3c |

No key or checksum differed. No node ran out of memory, or held a `memfd` descriptor afterward.

## Other experiments

**Rolling upgrade**, seed 1247201: 0.3.0 to 0b79d3c in random order, with old clients at 8,000 writes/s, churn, TLS and
encryption. An erased node of each release rejoined peers of the other. All reads of 577,343 commits and the final state
equalled the history, and the checkpoint never fell. The maximum lag was 33.0 s, when all nodes were killed with two on each
release; the script took about 23 s to start them one after another. Before that it was 4.7 s.

The exports of that run first failed because of a race in the auditor's scripts, which passed no storage endpoint or region.
They were repeated on the same backup and history, with the intermediate times chosen again. All six were exact, one of them
by 0.3.0 and two of a removed task.

**Slow disks:** `fsync` took 1.5 s on two of four nodes for 30 s, twice. There was no handoff or election, and the maximum
lag was 24.2 s and 29.2 s. This closes the [open finding of 0.3.0](audit-0.3.0.md).

## Not covered

- Dropped unsynced writes, several machines, Amazon S3, saturated links and the performance targets.
- Two rolled-back disks, and the suspension of tasks. The project's tests are the only evidence for those.
- A data connection that fails silently while its control connection works.
- No transaction in the recorded runs had an unknown outcome. Most new test files were not read.
