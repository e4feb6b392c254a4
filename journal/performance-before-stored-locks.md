# Measurements before stored locks

[Benchmarks](../docs/benchmarks.md) defines the lag, the load and the churn. All figures use the default configuration unless they say otherwise.

A **VM** is an 8-core AMD EPYC cloud VM with 32 GiB and a 180 MB/s disk. Its network is tunneled, with a round trip of 2 ms, and the tunnel
takes up to one of its cores. Processor speed varies by up to 2x between VMs. The **large machine** has 32 EPYC cores and 128 GiB.
"Shared" means that it ran other work at the time. A single value is a single run.

Figures marked with an earlier release have not been measured again. The [journal](performance-0.4.0.md) has their runs.

## Targets

| Figure | Target | Measured | Met |
|---|---|---|---|
| Lag at full size with shared keys, p99; maximum | 1 s; 3 s | 1.89 s; 2.51 s | **The maximum only** |
| The same without shared keys, on warm nodes | 1 s; 3 s | 1.44 s; 1.75 s | **The maximum only** |
| The same in the two minutes after a cold ramp-up | 1 s; 3 s | 5.12 s; 6.32 s | **No** |
| PUTs a second at full size | 160 | 95–99 | Yes |
| Writes that commit at full size | 95% | 98% with shared keys; 100% without | Yes |
| Commits a second of a shared key at full size | 15 | 7 | **No** |
| Commit p99 with a task against none, at full size | 1.2x | About 3x on warm nodes | **No** |
| Node CPU of a task at full size | 5% | 14%, 23% | **No** |
| Lag across the loss of the owner, a node, a machine or the metadata leader | 4 s | 2.4–3.7 s | Yes |
| Lag across the loss of the placement leader | 4 s | 6.2 s, 7.7 s | **No** |
| Lag across one partial failure; small cluster | 10 s | Up to 8.1 s | At that size |
| Lag on 3 nodes, p99; PUTs a second | 0.5 s; 10 | 0.35–0.37 s; 8 | Yes |
| The same at a 100 ms interval, p99 | 0.28 s | 0.21 s | Yes |
| Lag with cloud-like storage, p99; 30 nodes; 3 nodes | 2 s | 1.49 s; 1.80 s | At that size |
| Move of a 67 MB region on 6 VMs: CPU; writes per replica | 1.5 s; 1.5 | 7.6 s; 3.7 | **No** |
| Coordinator at ten times the full size: CPU; rebuild | 0.5 core; 10 s | CPU not measured, but 0.6–0.7 core at full size; 5.3 s | **The rebuild only** |
| Restore, records per CPU-second (0.4.0 and earlier) | 125,000 | 119,000–232,000 | Except on 16 eight-core VMs |
| Catch-up after a storage outage (0.2.0) | 10x | 38x | Yes |

## Lag at full size

The cluster has 300 node processes on 60 VMs, 600,000 regions, and 3 replicas with fsync. Three more VMs run the metadata servers,
placement servers and coordinators. One runs MinIO **on tmpfs**, because these disks cannot take its load. The regions hold little data: about
35 KB each at the end of a run.

The load is 400,000 writes a second from 36 default clients on 18 VMs, with 6,000 splits, merges and moves a minute. "Shared keys" are 200
balances, each of which is offered 15 payments a second. The measured commit is bfada68.

```sh
# On every machine; docs/deployment.md describes the host list.
tidemark cluster up --directory D --hosts hosts.txt --host "$(hostname)" --cluster-id full --insecure \
    --nodes 300 --regions 600000 --compactors 0 --placement-servers 3
# On control machines.
tidemark task start main --storage s3://tidemark/backup
tidemark workload churn --per-minute 6000 --duration 320s &
tidemark bench lag --storage s3://tidemark/backup --task main --duration 320s --samples lag.csv
# At the same time, twice on each load machine.
tidemark workload ledger --rate 11111 --processes 36 --shared-keys 200 --ramp-up 60s --duration 260s --history FILE
```

| Run | Measured for | Lag p50 | p99 | Maximum | Maximum in the ramp-up |
|---|---|---|---|---|---|
| Shared keys, new processes | 120 s | 0.99 s | 1.89 s | 2.51 s | 6.5 s |
| No shared keys, new processes | 120 s | 1.07 s | 5.12 s | 6.32 s | 6.4 s |
| No shared keys, the same nodes afterward | 90 s | 0.85 s | 1.44 s | 1.75 s | 1.4 s |

The first run went on through the faults below. Its cluster was then deleted, and a restore to a time after the last fault had the checksum of
the clients' histories. That restore replayed 111M records onto 30 VMs in 39 s. The other two runs were not restored.

In the first run, the payments that a shared key could not take waited until their 30 s timeout. That was 1.3% of all payments.

### Where the lag comes from

The checkpoint follows the slowest of 300 groups, so the tail of each stage counts. These means are from the first run.

| Stage | Mean |
|---|---|
| Flush interval | 250 ms |
| Age of a group's oldest lock or floor | 275 ms |
| Timestamp, and closing it through Raft | 19 ms |
| Sealing and encoding | 4 ms |
| Waiting for the other nodes of a combined object, and the PUT | 94 ms |
| The owner's check of the object | 5 ms |
| Publish | 19 ms |

### Cost of a task

Each of the last two runs ended with 40 to 50 s without a task. The latency is that of the median client, in periods of 10 s.

| Run | Node cores with; without the task | Commit p50 with; without | Commit p99 with; without |
|---|---|---|---|
| New processes | 236; 192 | 0.20 s; 0.18 s | 9–14 s; 0.5–0.6 s |
| Warm nodes | 226; 199 | 0.20 s; 0.18 s | 1.0–2.5 s; 0.5–0.6 s |

The busiest VMs are at about 90% of their CPU with a task, and the store does not move load off them. Give nodes more than the 1.6 cores that they have here.

### Failures

Each fault happened once, under the full load with shared keys. A killed or paused process came back after 8 s.

| Process | Maximum lag when killed | When paused |
|---|---|---|
| Owner | 3.5 s | 3.7 s |
| Node | 2.4 s | 2.8 s |
| All five nodes of a VM | 2.4 s | |
| Metadata leader | 2.4 s | 3.4 s |
| Placement leader | **6.2 s** | **7.7 s** |

After a placement failover, a lock whose primary key has just moved waits until the new leader serves routes. Region operations also fail
meanwhile. Rolling restarts were measured on five nodes only, where the maximum lag was 0.5–1.4 s.

### Data size and request cost

A write takes 127 bytes in the bucket. At 40 TB, by arithmetic, a node leads 133 GB, so a base snapshot takes 44 minutes at the default
50 MB/s. The bloom filters of 400 GB of 200-byte records take 2.5 GB of each node's block cache. The flush path and the owner do not depend on the data size.

About 90 log PUTs and 7 checkpoint PUTs a second are 250M requests in 30 days, or $1,260 at $0.005 per 1,000. The owner and the compactor
each read every log object, which adds at least $190 at $0.0004 per 1,000. An idle task sends as many PUTs as a busy one.

## Lag on one machine

`bench lag --nodes 3 --rate 6000 --ramp-up 20s --duration 40s` alternated between two releases on the idle large machine. Every restore was exact.

| Release | Lag p99, s | Commit p99, ms | Node cores |
|---|---|---|---|
| 0.5.0 (89301ff), with 4 log and 4 checkpoint PUTs a second | 0.37, 0.35, 0.35 | 91, 84, 78 | 2.00, 1.96, 1.76 |
| 0.4.0, whose default interval is 2 s | 2.08, 2.10, 2.07 | 84, 77, 78 | 1.74, 1.52, 1.57 |

Each row below is one run of `bench lag` for 30 s on the large machine, with an exact restore. The runs are of commit 8779bc9 or a few commits later.

| Options | Lag p50, p99 | Log and checkpoint PUTs a second |
|---|---|---|
| `--nodes 3 --rate 6000 --flush-interval 100ms` | 0.18 s, 0.21 s | 10.0, 10.0 |
| `--nodes 30 --regions 60000 --rate 20000` | 0.29 s, 0.51 s | 8.1, 4.2 |
| The same with `--set backup.combined_uploads=false` | 0.39 s, 0.49 s | 106.7, 8.7 |
| `--nodes 30 --regions 60000 --rate 20000 --cloud-storage` | 0.68 s, 1.49 s | 8.5, 4.2 |

The journal has the runs with [hot keys](hot-keys.md), [overload and bursts](admission.md),
[distant clients](later-commit.md), [large regions](moves-as-files.md) and [partial failures](partial-failures.md).

## Restore

These figures are of 0.4.0 and earlier releases. The input is 170M to 193M ledger records, about 22 GB, that real agents wrote. Each VM runs
one newly started node, and the target has three replicas. CPU time includes the command and the control processes, but not the storage.
Every restore had the source's checksum. In two noisy runs, a backup with the current flush interval took 8% to 13% more CPU time.

```sh
tidemark bench restore --storage URL --task ledger --to TS --expected-checksum HEX --target-directory D
```

| Target | Seconds | Thousand records per CPU-second |
|---|---|---|
| 4 two-core VMs | 146, 161, 175 | 232, 216, 208 |
| 16 two-core VMs | 54.5, 53.9, 56.1 | 157, 158, 155 |
| 16 eight-core VMs | 31.1 | 119 |

A record costs more on more nodes, because each node warms up the same code. A rolling snapshot of 41.7M live keys with its log took four nodes
on the large machine 37 to 41 s, and 311 to 358 CPU-seconds.

### Projection for 40 TB and a day of log

This is a projection from restores of 22 GB or less, not a measurement. Each of 300 nodes gets 667M records of
200 bytes from a rolling snapshot, all live, and 115M log records. A log record costs the measured 6 µs. A snapshot
record is charged 8 µs, which is the whole cost of the snapshot restore above divided by its live keys. The node's
115,000 SST files add 400 CPU-seconds, as measured with 108,000 small ones.

| Per node | Work | NVMe at 2 GB/s, 25 Gbit/s | 300 MB/s, 2 Gbit/s |
|---|---|---|---|
| CPU on 8 cores | 6,400 CPU-seconds | 13 min | 13 min |
| Disk writes | Up to 50 GB of temporary files, and 300 GB of replicas | 3 min | 19 min |
| Network input | 110 GB from the bucket, up to 17 GB of pages, 200 GB of Raft entries | 2 min | 22 min |
| Listing and proof in the command | 180,000 segments: 20 minutes at a 2 s flush interval that are not compacted yet | 2 min | 2 min |
| **Total: the slowest resource, and the proof** | | **15 min** | **24 min** |
| Total if nothing overlaps | | 20 min | 56 min |

The listing assumes 0.2 s for each 1,000 names, and the proof 0.4 ms a footer. The default flush interval makes up to eight times as many
footers, so the proof would take about 10 minutes, and both totals would be 8 minutes longer. Recovery in 30 minutes thus needs:

- a bucket that delivers 33 TB meanwhile;
- 60 MB/s on every single connection, because a leader sends 100 GB to each follower;
- a compactor. Even at a 2 s interval, the segments of a whole day would take over 2 hours to list and prove.

## Compaction and snapshots

These figures are of 0.4.0 and earlier releases, on one VM with MinIO on its tmpfs. The sorts fit in the page cache. A full 10-minute
interval needs the disk in [sizing](../docs/retention.md#sizing), and has not been run.

| Work | Command | Rate |
|---|---|---|
| Compacting 24M records and deleting their segments | `bench compact --duration 1m` | 1.19–1.32M records/s |
| Merging a 9.9 GB snapshot with 144 compacted logs | `backup compact --snapshot` | 295 MB/s |
| Scanning for a base snapshot, without a limit | `task start` | 280–342 MB/s a node |

With each request delayed as by cloud storage, compaction made 852,000 records/s and a snapshot 144 MB/s. By arithmetic, four compactors
build 40 TB in 10 to 20 hours. A base snapshot at the default limit of 50 MB/s raised the commit p99 from 82–94 ms to 97–135 ms.

## TLS, encryption and commands

These figures are also of earlier releases. On three nodes, TLS and encryption changed the lag and the nodes' CPU time by less than the
difference between runs. Encryption added 17–44 ms to the encoding of a 0.9 MB segment. `task status`, `kv get` and `kv put` took 0.6–0.8 s.
