# Rolling back live ranges

A restore needs empty ranges and no task, so repairing one tenant ended everyone's backup.

| Option | Assessment |
|---|---|
| Many ordinary transactions | Not built: a restore to a time between them sees a part. |
| One large transaction | Not built: its locks must fit in memory. |
| File ingestion | Not built: it bypasses the changelog, so the task misses it. |
| Stage on disk under a fence, then commit at one timestamp | Chosen. |

Staging holds no watermark. A prepared group holds reads and its watermark below the commit timestamp
until it has applied its last chunk, and its leader applies the chunks without the command. To keep
that from stalling the checkpoint, the commit timestamp lies in the future by the expected time to apply.

The first run failed because the metadata document held a `Key`, which has no JSON form. It now
holds the prefix in hexadecimal.

## Estimating the time to apply

Too high an estimate keeps the tenant read-only, and too low a one adds the difference to the lag. Each row is one run of `bench rollback`.
"Shared" is a 32-core machine with a load average of 130 to 270, so its times say nothing about speed.

| Estimate for a chunk | Run | Estimate | Applying took | Maximum lag |
|---|---|---|---|---|
| 15 ms | 100 MB, shared | 4.5 s | Not recorded | 6.4 s, and 12 s before the rollback |
| The group's median time to stage a batch | 100 MB, shared | 16.4 s | 12.3 s | 1.7 s |
| The same | 1 GB, quiet, 843b836b | 26.8 s | 43.9 s | 17.1 s |
| 1.75 times that, with queues | 100 MB, shared | 38.1 s | 13.2 s | 4.4 s |

The guess was that a batch and a chunk cost the same, each being one Raft entry. That held while CPU time was scarce. On the quiet machine a
batch took 16 ms and a chunk 27 ms. The ratio is now 1.75, which comes from that one run. Where CPU time is scarce, it overestimates about threefold.

The 94.6 s of that run were 6 s to read the backup, 43 s to stage and 44 s to apply. The writes arrive in key order, so only one group staged at
a time. Each group now has a queue, and up to 192 MiB wait in them.

## Where the time goes

All runs here are `bench rollback --bytes 1000000000 --rate 6000` on a quiet machine with 32 cores. Nine replicas share one disk. Each
run was exact. The versions were not run alternately.

| Version | Total | Read the backup | Scan and stage | Apply, slowest group | Commit time, after staging | Others' p99 | Maximum lag |
|---|---|---|---|---|---|---|---|
| 843b836b | 94.6 s | 6 s | 43 s | 44 s | 27 s | 0.30 s | 17.1 s |
| bc77af72, reverted | 61.6 s | 6 s | 22 s | 28 s | 33 s | 9.2 s | 6.4 s |
| The same | 57.1 s | 4 s | 20 s | 25 s | 30 s | 2.5 s | 3.2 s |
| The same | 55.6 s | 4 s | 19 s | 21 s | 29 s | 1.8 s | 2.1 s |

The rows of bc77af72 ran its product changes as a patch on ab06dc5d. In its first run the CPUs waited for their host for 185 s in total.
The scan of the live state overlaps staging, and was not timed separately.

A profile of a 250 MB run on the shared machine gave about 12 µs of CPU time for each write on the apply thread, so 12 ms of a chunk's 27 ms.
About two thirds of that thread's samples in native code were the lookup of the key's previous version. The rest of the 27 ms is taken to be the Raft round.

| Bound for 1 GB | Basis | Time |
|---|---|---|
| Apply thread | 1.67 million writes in each group, at 12 µs | 20 s |
| Raft rounds of applying | 1,628 chunks in each group, at 15 ms | 24 s |
| Disk, as written today | 46-49 GB from `/proc/diskstats`: 17 GB while staging, and 29-32 GB while applying. The disk takes 1.1-1.4 GB/s. | 35-41 s |
| Disk, without RocksDB's compactions | Three replicas each write the Raft log, the chunk, the version, the old version and the changelog: 16 GB | 13 s |

Reading, staging and applying are sequential, so this design needs at least about 45 s on that machine, with the disk busy for most of it.

### Applying faster

CPU time to read one row in a RocksDB microbenchmark, with 400,000 rows in two files, three runs:

| Method | Every key changes | One key in 100 changes | Assessment |
|---|---|---|---|
| One lookup for each key | 3.0-3.7 µs | 6.9-9.1 µs | Kept |
| `multiGet` | 2.1-2.5 µs | 4.3-7.7 µs | Not built: it saves about a quarter of the lookups' time. |
| One iterator for a chunk | 1.5-1.8 µs | 13-18 µs | Built, with lookups for the rest of a chunk once most rows are of other keys |

Commit bc77af72 has that iterator, two chunks in each Raft entry, and a ratio of 1.0. The two changes were not measured separately. A chunk took
13-17 ms, and two of three runs met the minute. But the disk was then busy for all of the time of applying, and other ranges'
commits stalled for seconds, although every group finished before the commit timestamp. Stalled payments are worse than a tenant
that stays read-only for longer, so it was reverted.

The wrong guess was that an entry's CPU time decides the other ranges' latency. The disk is the likelier cause: the serial Raft rounds
had been limiting the write rate. Whether the stalls are in the Raft log's `fsync` or in RocksDB's write throttling was not established.

To meet both targets on a shared disk, a rollback has to write fewer bytes. Not built: ingesting the versions as sorted files, which would avoid most
compactions, and spreading the chunks evenly up to the commit timestamp.

## Second reading

A model that had not written the code read all of it. It found no way to see or restore a part of a rollback. Records with a future commit
timestamp are safe in the backup, because a compaction's replay state ends before the first segment that has a later record.

| Finding | Change |
|---|---|
| The audit entry of a restore had key ranges in clear. Both commands logged the checksum, which has no secret and so confirms a guess of a small range. | Only for a task without encryption |
| Only the leader's disk was checked. | Staging leases space on each replica, and a node counts three times its staged bytes as used. |
| A fence whose metadata entry was lost could never be lifted. | `--abort` asks the groups. |
| Deleted chunks stayed on disk. | Garbage collection compacts their rows. |
| A continued backup's earlier times were refused as another cluster's. | Accepted along the chain of parents |
| The preview gave its count of crossing transactions as an upper bound. Transactions that share a timestamp count as one. | It says "about". |

One finding was [fixed later](lost-metadata.md#restores-and-rollbacks): if the metadata lost only the decision to commit, the groups still
committed the rollback, and its ranges would stay read-only.

## Old and new at 1 GB

Three alternating runs of `bench rollback --bytes 1000000000 --rate 6000` on an idle 32-core VM. The newer commit stages several groups at once, and allows more time to apply.
The two changes were not measured separately.

| Commit | Command, s | Other ranges' commit p99, s | Maximum lag, s |
|---|---|---|---|
| 843b836b | 104, 94, 93 | 3.08, 2.98, 0.93 | 19.0, 19.9, 18.4 |
| a2d62fc2 | 88, 85, 86 | 0.86, 1.36, 0.24 | 1.3, 1.9, 0.7 |

The earlier single run of 843b836b had a commit p99 of 0.30 s, which understated the effect on other ranges by a factor of 3 to 10.
