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

Applying is then the largest part, and it is serial in each group. It was not profiled. The guess is that `fsync` dominates, because all nine
replicas shared a disk that took 30 GB in four minutes. Two chunks in an entry would test that, at the cost of other ranges' latency.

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

Not fixed: if the metadata goes back to an older version that lacks only the decision to commit, the command neither resumes nor aborts that
rollback. The groups still commit it, and its ranges stay read-only.
