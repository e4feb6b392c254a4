# Measurements up to release 0.4.0

This was the performance page of 0.4.0. The [current page](../docs/performance.md) replaces it.

[Benchmarks](../docs/benchmarks.md) defines lag, the load and the churn. The flush interval is 2 s throughout,
so lag cannot stay below 2 s. A **VM** is an 8-core AMD EPYC cloud VM with 32 GiB, a 180 MB/s disk and
a tunneled network of 30 to 260 MB/s a stream; processor speed varies by up to 2x between VMs. The
**large machine** has 32 EPYC cores and 128 GiB; "shared" means that it ran other work at the time.
A single value is a single run.

## Targets

| Figure | Target | Measured | Met |
|---|---|---|---|
| Lag at full size, p99 | 3 s | 2.55, 2.63, 2.68 s | Yes |
| Lag at full size, maximum | 10 s | 3.16 s in those runs; 15.1 s once, beside a stalled machine | While healthy |
| Lag with 300 nodes on one machine, p99; 1,000 writes/s | 3 s | 2.31–2.33 s; 11.5 and 78 s on an overloaded machine | With idle cores |
| Lag across a kill of the owner, a pause of the owner, a power cut; full size | 10 s | 6.4, 6.5, 4.3 s | Yes |
| Lag across a rolling restart of any role; 4 nodes | 10 s | 6.2 s | At that size |
| Lag across a kill or pause of a node, the owner or the placement leader; 4 nodes | 10 s | 5.1 s | At that size |
| Lag while one node stalls, lacks CPU time or cannot upload; 5 nodes | 10 s | 2.6–8.6 s | At that size |
| Lag with cloud-like storage, p99; 6 nodes; full size | 5 s | 2.62–2.82 s; 3.17–3.58 s in three short periods | Yes |
| Lag with a 10-minute transaction; with orphaned locks; 4 and 6 nodes | 10 s | 2.79 s; 2.55 s | At that size |
| New owner, from claim to full coverage | 1 s | 0.41–0.83 s | Yes |
| Coordinator at 10x: CPU, heap, rebuild | 0.5 core, 2 GB, 10 s | 0.28–0.40 core, 0.5 GB, 3.7–6.8 s | Yes |
| Node CPU of a running task; with the changelog | 2.5%; 5% | 1.7–1.9%; 2.3–2.5%, from profiles | Yes |
| Log PUTs per node and flush; bytes per idle flush | 1.1; 4 KB | 0.88; 254 B | Yes |
| Catch-up after a storage outage | 10x | 38x | Yes |
| Restore, records per CPU-second | 125,000 | 208,000–232,000 on 4 two-core VMs; 155,000–158,000 on 16; 119,000 on 16 eight-core VMs | **On two-core VMs** |
| Restore, records/s per 8-core machine | 1M | 0.34M on 16 VMs; 0.51–0.60M on 4, with release 0.2.0; 0.76–1.30M with 4 nodes on one machine | **No** |
| Restore scaling from 4 to 16 machines | 80% | 74% on two-core VMs; 73% on one-core VMs; 49% on eight-core VMs, with release 0.2.0 | **No** |
| Compaction with deletion, on one VM | 800,000 records/s | 1.19–1.32M; 850,000 with simulated cloud latency | Yes |
| Base snapshot scan, unthrottled | 200 MB/s | 280–342 MB/s | Yes |

## Lag at full size

300 node processes on 60 VMs, 600,000 regions, 3 replicas with fsync, 400,000 writes/s from 10 VMs, and
6,000 splits, merges and moves a minute. Two VMs run the control processes. One runs MinIO **on tmpfs**,
because MinIO on these disks cannot take 150 PUTs and 51 MB a second. The measured period is the 300 s
after a 60 s ramp-up. Faults and other loads follow from 390 s.

```sh
# On every machine; docs/deployment.md describes the host list.
tidemark cluster up --directory D --hosts hosts.txt --host "$(hostname)" --cluster-id full --insecure \
    --nodes 300 --regions 600000 --compactors 0
# On one control machine.
tidemark task start main --storage s3://tidemark/backup
tidemark workload churn --per-minute 6000 --duration 460s &
tidemark bench lag --storage s3://tidemark/backup --task main --duration 460s --samples lag.csv
# At the same time, on each load machine.
tidemark workload ledger --rate 40000 --processes 10 --ramp-up 60s --duration 400s \
    --history ledger.history --set client.batch_interval=20ms
```

| Commit, in run order | Writes/s | Lag p50 | p99 | Max | Max in ramp-up | Commit p50, p99 (slowest client, whole run) |
|---|---|---|---|---|---|---|
| 545e05f | 400,078 | 2.36 s | **2.55 s** | 2.75 s | 4.3 s | 0.16 s, 0.50 s |
| `baseline` (88d9913) | Stopped committing | 28.5 s | 53.1 s | 53.7 s | 6.4 s | |
| 545e05f | 400,038 | 2.39 s | **2.63 s** | 3.16 s | 4.5 s | Not recorded |
| 545e05f | 400,051 | 2.40 s | **2.68 s** | 2.96 s | 4.5 s | 0.17 s, 0.49 s |

Each run of 545e05f completed over 99.9% of its churn. Its cluster was then deleted, and a restore to a time
during or after the events below had the checksum of the clients' histories. `baseline` cannot carry this load, so it
ran once, for 60 s, and unchecked.

![Lag over time in the last run, through the faults](lag-at-scale.png)

| Event at full load, once each | Max lag |
|---|---|
| The owner is killed; is paused | 6.4 s; 6.5 s |
| A machine with five nodes loses power | 4.3 s |
| Transactions of 30 s and of 10,000 keys, orphaned locks, a node paused for 10 s, and a node restart | 3.1 s |
| A step to 600,000 offered writes/s for 46 s, which also saturates the load machines | 3.4 s |

| Stage, over the three runs | Mean | p99 is under |
|---|---|---|
| Age of a group's oldest lock | 191 ms | 512 ms |
| Timestamp | 6 ms | 32 ms |
| Close through Raft | 7 ms | 32 ms |
| Wait for a lock push, in 11% of flushes | 21 ms | 256 ms |
| Seal; encode | 4 ms; 7 ms | 25 ms; 50 ms |
| PUT | 26 ms | 100 ms |

The lag is the interval, plus at most 333 ms of lock age, plus the slowest node's flush, plus the
[publish](#coordinator). An older lock [advances the next flush](../docs/agent.md). The nodes use 171 cores, or 430 µs a
write. A write takes 127 bytes in the bucket.

### Trade-offs at full size

A temporary build changed one switch at a time under continuous load. Each figure is a period of only 26 to 36 s.
Both runs restored exactly. Cloud-like storage is `bench storage-proxy` on each machine.
[Smaller runs](#lag-on-one-machine) give each switch's commit latency.

| Switch | Lag p99, s | Other effects |
|---|---|---|
| Staggered ticks (default); aligned. Both waited longer for lock pushes than now. | 2.71, 2.78; 2.88, 2.90 | Aligned: the median is 0.6 s lower, and the slowest PUTs take three times as long |
| Cloud-like storage: hedged PUTs (default); plain | 3.17, 3.27, 3.58; 4.03, 3.49, 3.42 | Hedging adds about 6% to the PUTs there, and 0.01% on MinIO |
| Cloud-like storage with per-region reports | 14.9, inconclusive | Reports are [100 times larger](#coordinator) |

In the last period all five nodes of one VM stalled together for about 13 s, and the lag reached 15.1 s. The cause is
unknown. That run had no [handoff from slow nodes](#one-slow-node), which has not been measured at full size.

### Data size

A run stores about 175M writes: 23 GB in 65,000 objects, and about 1 GB on each node. At 40 TB, by
arithmetic: a node leads 133 GB, so a base snapshot takes 44 minutes at the default 50 MB/s; a region has
67 MB, which a move copies while the region serves; and the bloom filters of 400 GB of 200-byte records
take 2.5 GB of each node's block cache. The flush path and the owner do not depend on the data size.

### Request cost

At most 150 log PUTs and 10 checkpoint PUTs a second are 415M requests in 30 days. At $0.005 per 1,000,
that is $2,074. Reading every segment once more, as compaction does, adds $156 at $0.0004 per 1,000.

## Lag on one machine

`bench lag --nodes 12 --regions 600000 --rate 50000 --churn-per-minute 6000 --ramp-up 45s --duration 60s`,
alternating on the idle large machine. The difference at p99 is within noise; staggered ticks raise the median.
The host took CPU from the machine, most in the first round. The first `baseline` run then failed with timeouts and
too many unknown commit outcomes to check. The other five restores were exact.

| Commit | Lag p50, s | p99, s | Max, s | Commit p99, ms |
|---|---|---|---|---|
| `baseline` (88d9913), aligned ticks | Failed, 1.35, 1.27 | Failed, 2.50, 2.25 | Failed, 2.60, 2.52 | Failed, 587, 264 |
| ed1bc6a | 2.06, 2.02, 2.05 | 2.73, 2.30, 2.32 | 3.07, 2.41, 2.49 | 757, 255, 281 |

One idle large machine also carries 300 node processes and the reference churn, at 1,000 writes/s:
`bench lag --nodes 300 --regions 600000 --churn-per-minute 6000 --rate 1000 --ramp-up 30s --duration 60s`.
They reach the first checkpoint in 106–129 s and take 54 GiB. Every restore was exact. There is little slack. In the
alternating series below, three more runs, two of 0.2.0, did not end within 300 s while the host took 9% to 24% of the cores.
In the second run on the shared machine, an upload took 6.6 s on average.

| Commit | p99 | Max | Churn completed | Node cores |
|---|---|---|---|---|
| 0.2.0 (d8d28e0) | 2.30 s | 2.36 s | 100% | 16.4 |
| 0b79d3c | 2.31, 2.33 s | 2.37 s | 100% | 16.7, 18.1 |
| 0b79d3c, on another, shared machine at load average 710 and 879 | 11.5, 78.4 s | 78.9 s | 93%, 100% | 21.5, 19.6 |

`bench lag --nodes 6 --regions 12000 --rate 8000 --churn-per-minute 600 --ramp-up 40s --duration 60s` at
754526b, with one round of all variants on each of three VMs. Every restore was exact, and no sample exceeded 3 s.

| Variant | Lag p50, s | p99, s | Commit p99, ms |
|---|---|---|---|
| Defaults | 1.87, 1.75, 1.95 | 2.14, 2.16, 2.21 | 112, 110, 146 |
| `--set backup.staggered_flushes=false` | 1.18, 1.16, 1.24 | 2.18, 2.09, 2.23 | 110, 89, 156 |
| `--set backup.delta_reports=false` | 1.79, 1.97, 1.90 | 2.20, 2.32, 2.22 | 122, 226, 136 |
| `--cloud-storage` | 2.07, 2.20, 2.01 | 2.67, 2.62, 2.82 | 111, 157, 149 |
| `--cloud-storage --set backup.hedged_uploads=false` | 2.05, 2.19, 2.13 | 2.75, 2.67, 2.74 | 98, 153, 139 |
| `--long-transaction 45s --bulk-interval 3s --orphan-interval 7s --step-factor 1.5` | 1.92, 1.90, 1.99 | 2.41, 2.33, 2.41 | 167, 156, 217 |

Each row below is one run at 754526b on one VM, with an exact restore.

| Experiment | Result |
|---|---|
| `bench lag --nodes 4 --regions 8000 --rate 5332 --long-transaction 10m --duration 610s` | Lag p99 2.12 s, maximum 2.79 s. The transaction committed. |
| The same load without that transaction; three 30 s async-profiler recordings of all nodes | The task takes 1.8, 1.7 and 1.9% of node CPU; with changelog appends, 2.3, 2.4 and 2.5%. This omits their share of Raft and of RocksDB's writes. |
| 4 idle nodes with 8,000 regions, for 120 s, on `file://` storage | A flush stores 254 bytes on average: 155, and 3.0–3.3 KB in every 30th. |
| MinIO paused for 5 minutes under `workload ledger --rate 12000`; 3 nodes with 256 MB heaps | Lag falls from 301 s to under 2 s in 8.1 s, which is 38 times the write rate. |

## One slow node

```sh
tidemark bench lag --nodes 5 --rate 4000 --ramp-up 12s --duration 185s --set store.leader_return_delay=8s --samples lag.csv
```

On 12 cores of the large machine, shared. Each fault lasts 16 s on one node, and is injected with signals or an
`LD_PRELOAD` library. The two builds ran alternately, and every restore was exact. A lag of about 16 s or more means that
the checkpoint stalled until the fault ended.

| Maximum lag, s | With [handoffs](../docs/node.md) | Without (0.2.0) |
|---|---|---|
| Apply threads blocked | 4.0, 2.6, 3.0 | 17.8, 19.3, 17.8 |
| Apply threads slowed by 2 ms for each allocation in RocksDB | 8.6, 6.8, 5.6 | 15.9, 18.3, 15.8 |
| File writes blocked | 2.4, 2.5, 2.4 when the leader did not stall; 4.8 in a later 9 s fault when it did | 17.3, 18.4, 17.6 |
| Uploads fail | 4.5, 5.5, 5.0 | 18.2, 16.7, 18.2 |
| Uploads hang | 6.3, 6.8, 7.1 | 16.7, 18.9, 9.1 |
| Process stopped for 600 of every 610 ms | 7.4, 6.2, 4.4 | 4.5, 9.7, 8.8 |
| Process stopped for 400 of every 420 ms | 4.3, 5.2, 3.2 | 7.2, 4.2, 5.5 |

In the last 5 s of the last fault the lag was 2.4 s with handoffs and 3.5–4.2 s without. The
[journal](slow-nodes.md) has faults that all nodes share, and one threshold that was lowered after these runs.

With a slow `fsync` on two of four nodes, every group keeps its leader. At 1,000 writes/s on 8 shared cores, with
`strace -e inject=fsync,fdatasync:delay_enter=MICROSECONDS`, the maximum lag in three runs was 8.5–10.6 s for 0.7 s syncs
during 20 s, and 25.6–26.7 s for 1.5 s syncs during 30 s.

## Coordinator

`bench advancer --coordinator-jvm-option=-Xmx2g`; 10x adds `--nodes 3000 --regions 6000000
--churn-per-minute 60000`. Commit b9c8094 alternates with release 0.1.0, and every checkpoint was exact.
The synthetic nodes, ZooKeeper and MinIO share the same 8 cores. CPU includes JIT compilation and garbage
collection. The rebuild is by a standby that has never been owner.

| Scale, machine | Version | Cores | Heap | Rebuild, s |
|---|---|---|---|---|
| 1x, VM | Current | 0.13, 0.15, 0.14 | 0.07 GB | 0.60, 0.56, 0.46 |
| | 0.1.0 | 0.30, 0.21, 0.24 | 0.11 GB | 1.37, 1.28, 1.07 |
| 1x, large machine, `--duration 4s` | Current | | | 0.41, 0.57, 0.45 |
| | 0.1.0 | | | 1.43, 1.15, 1.09 |
| 10x, VM | Current | 0.40, 0.36, 0.36 | 0.50 GB | 6.8, 6.6, 6.7 |
| | 0.1.0 | 0.69, 0.59, 0.57 | 0.87 GB | 14.0, 13.1, 12.1 |
| 10x, large machine | Current | 0.30, 0.31, 0.28 | 0.50 GB | 3.7, 4.0, 4.1 |
| | 0.1.0 | 0.51, 0.52, 0.50 | 0.87 GB | 10.0, 9.0, 8.6 |

On a slower VM, `bench advancer --slow-node-delay 700ms --duration 20s` rebuilds in 0.83, 0.67 and 0.71 s. A
reader there sees the checkpoint a median of 32, 38 and 35 ms after the last report. Reports are 71 KB/s at
1x; with `--per-region-reports` they are 7.3 MB/s and take 0.25 cores.

A failover costs the usual lag, the 3 s election session and the rebuild. With 32 real nodes and 600,000
regions on one VM, without load, `bench lag --storage URL --task NAME` shows this maximum lag:

| Version | Owner killed, s | Owner paused, s |
|---|---|---|
| Current | 5.6, 5.9, 5.5 | 5.8, 5.9, 5.8 |
| 0.1.0, with staggered ticks | 6.8, 6.6, 6.6 | 6.6, 6.7, 6.4 |

The rebuild takes about 2.7 us of the owner's CPU time for each region of each task. With 15 tasks over 200,000 regions on
five nodes, a kill of the owner costs 6.3–7.8 s if the coordinators have 8 shared cores of the large machine, and **misses the target
with less**: 10.3–11.1 s on two cores (both with 0.3.0, whose rebuild is the same) and 20–25 s on one.

A 20 s partition between the owner and one node costs a maximum lag of 3.6, 3.8 and 4.7 s. That is with four nodes and
1,000 writes/s behind the proxies of `NodeCutOffIT`, on 12 shared cores of the large machine.

## Restore

The input is 170.4M ledger records (44.6M live keys, 22 GB in 20,774 objects) that the agents of 18 nodes
wrote under churn. Every completed restore had the source's `kv checksum`. Each VM runs one newly started node, and
a 4-core VM runs the command and the control processes. CPU counts all of them, but not the storage: each VM reads its
own copy of the backup from a local MinIO. The two-core VMs have 8 GiB, and the disk and network of the eight-core ones.

```sh
tidemark cluster up --directory D --hosts hosts.txt --host "$(hostname)" --cluster-id target --insecure \
    --nodes 4 --coordinators 1 --compactors 0 --no-object-store
tidemark bench restore --storage URL --task ledger --to TS --expected-checksum HEX --target-directory D
```

| Target | 6a9c05e, seconds | Thousand records per CPU-second | 0.2.0, seconds | 0.2.0, thousands |
|---|---|---|---|---|
| 4 two-core VMs | 146, 161, 175 | 232, 216, 208 | 168, 185, 183 | 201, 187, 189 |
| 16 two-core VMs | 54.5, 53.9, 56.1 | 157, 158, 155 | 64.3, 64.7, 62.0 | 143, 141, 143 |
| 16 eight-core VMs | 31.1 | 119 | | |

The clusters of 4 ran at the same time, on quarters of the same 16 VMs. Release 0.2.0 alternated with an earlier commit,
and 6a9c05e ran afterward. Scaling is limited by CPU time, which rises from 4.3 µs a record on 4 nodes to 6.1 µs on 16:
each node warms up the same code.

A second series restored 192.6M records (49.9M live keys, 6,304 objects) at 0514e43 onto one-core VMs with 4 GiB. The
agents of 16 nodes wrote them under `workload bulk`, with churn in the first 3 minutes. That source was built with one
replica for each group; the targets have three. The storage was SeaweedFS, spread over the same 16 VMs. The four
clusters of 4 again ran at once and shared a two-core control VM, which adds up to 2 points to the efficiency.

| Target | Seconds | Thousand records per CPU-second |
|---|---|---|
| 4 one-core VMs | 407, 415, 440, 457 | 221, 226, 208, 208 |
| 16 one-core VMs | 146 | 167 |

| Roofline of one of 4 eight-core VMs | Use per record | Capacity | Records/s |
|---|---|---|---|
| CPU, without 25 CPU-seconds for each node | 3.7 µs | 8 cores | 2.2M |
| Disk: three replicas, 119 B, and temporary files | 365 B | 300 MB/s | 0.8M |
| The link from a leader to a follower, while loading | 50 B | 25–223 MB/s | 0.5–4.5M |

Four eight-core VMs have been measured only with the restore code of release 0.2.0, on 121.5M records in local files. They
took 50 to 60 s, and 16 took 24 to 34 s. Loading waited for the slowest link.

That release also restored the three [full-size](#lag-at-full-size) backups, of 164M to 172M records, onto 8 VMs from
one remote MinIO each. They took 146, 80 and 107 s, at 133,000, 132,000 and 130,000 records per CPU-second. Reading from
that one server took 34 to 107 s.

`bench restore --storage file:///D --task ledger --nodes 4` runs four nodes on the 32 cores of the idle large machine, with
one disk and no network. The builds alternated, and every restore was exact.

| Input | 0b79d3c, seconds | Records/s a node | Thousand per CPU-second | 0.3.0, seconds | 0.3.0, thousands |
|---|---|---|---|---|---|
| 37.0M records from 8 agents, under `workload bulk` and churn | 9.1, 9.2, 9.0 | 1.01–1.03M | 180–189 | 9.9, 10.4, 10.0 | 183–190 |
| 30.4M generated records of 300 nodes | 10.0, 9.4, 9.5 | 0.76–0.81M | 145–157 | 10.1, 10.6, 10.4 | 148–151 |
| 100M of those; the host took CPU time in every run but the fastest | 29.0, 29.6, 19.3 | 0.84–1.30M | 201–239 | 30.6, 29.3, 25.8 | 161–210 |

| Other input | Machine | Result |
|---|---|---|
| `bench restore` of a generated rolling snapshot and its log: 47.1M records, 41.7M live keys | 4 nodes on the large machine, one disk | 41.3, 36.7, 37.8 s; 358, 331, 311 node CPU-seconds |
| `restore` of 360,000 records through the S3 API | 3 nodes on the large machine, shared | 4.5, 4.3, 5.0 s |
| `export` of 36.5M records, which prints 2.5 GB | One VM | 22–25 s; 44 s with a 200 MB heap |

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
| Listing and proof in the command | 180,000 segments: 20 minutes that are not compacted yet | 2 min | 2 min |
| **Total: the slowest resource, and the proof** | | **15 min** | **24 min** |
| Total if nothing overlaps | | 20 min | 56 min |

The listing assumes 0.2 s for each 1,000 names, and the proof 0.4 ms a footer. Recovery in 30 minutes thus needs:

- a bucket that delivers 33 TB meanwhile;
- 60 MB/s on every single connection, because a leader sends 100 GB to each follower;
- a compactor. The 13 million segments of a whole day would take over 2 hours to list and prove. A base snapshot
  also has to be sorted, which adds 430 GB of temporary files and 85 GB of pages for each node.

## Compaction and snapshots

All on one VM, with MinIO on its tmpfs. Maintenance had an 8 GB heap.

`bench compact --duration 1m --storage s3://bench/x` compacts 24M records, deletes their segments and turns
9,003 objects into 29 or 30. Every run was exact.

| Variant | Records/s, with deletion |
|---|---|
| Current | 1,194,000, 1,319,000, 1,266,000 |
| 79e220a, alternating with it | 1,108,000, 1,168,000, 1,158,000 |
| Earlier, while the same VM was slower: 79e220a; 30c8b40 | 737,000; 995,000 |
| `--duration 130s` | 1,275,000 |
| Local files, each request delayed by 30 ms plus its size at 80 MB/s | 852,000 |

These sorts fit in the page cache. A full 10-minute interval needs the disk in [sizing](../docs/retention.md),
and has not been run.

`backup compact --snapshot` merges a 9.9 GB snapshot with 144 compacted logs in 33.8, 33.6 and 32.8 s, or
295 MB/s; 0.1.0 takes 61.3, 53.3 and 48.0 s. With the delayed requests, `bench compact` builds its snapshot at
144 MB/s. One, two and four processes of one core each share a snapshot of 450 slices in 207, 122 and 77 s.
By arithmetic, four compactors build 40 TB in 10 to 20 hours.

A base snapshot of one node with 3 GB in one contiguous range scans 280, 313 and 342 MB/s without a limit.
Beside `workload ledger --rate 10000 --duration 12s`, with an empty page cache:

| `backup.snapshot_bytes_per_second` | Scan, MB/s | Commit p50, ms | Commit p99, ms |
|---|---|---|---|
| No task (six runs) | | 61–62 | 82–94 |
| 50,000,000 (default) | 50 | 63, 62, 62 | 135, 97, 103 |
| Unlimited | 128, 187, 219 | 70, 67, 66 | 144, 136, 212 |

## Fleet operations

One run with TLS and 3,000 writes/s, on 4 to 7 nodes under systemd, in containers that shared one VM.

| Procedure | Maximum lag |
|---|---|
| Add a node; drain and remove one; move to a new bucket | 2.6 s each |
| Replace a killed node | 4.6 s |
| Retire a zone | 4.3 s |
| Rolling restart of metadata servers, placement servers, coordinators, nodes | 2.6, 6.2, 4.2, 3.7 s |
| Add two nodes at once and drain a third, while the client is cold | 7.3 s |

## TLS and encryption

`bench lag --nodes 3 --regions 6000 --rate 10000 --churn-per-minute 600 --duration 60s`, alternating on one
VM. Every restore was exact. Encryption adds 17–44 ms to the encoding of a segment. The other differences
are smaller than those between runs.

| Options | Lag p99, s | Node cores | Encoding a 0.9 MB segment, ms |
|---|---|---|---|
| None | 2.23, 2.36, 2.26 | 2.92, 3.23, 2.93 | 22, 28, 23 |
| `--tls` | 2.25, 2.47, 2.22 | 3.11, 3.32, 2.83 | 22, 34, 23 |
| `--encrypt` | 2.48, 2.42, 2.20 | 3.20, 3.19, 2.54 | 66, 69, 40 |

## Commands

Wall time on one VM that also runs a cluster of three nodes, with TLS unless stated: the median and range of
9 runs for `task status`, and otherwise the median of 3.

| Command | Seconds |
|---|---|
| `task status` | 0.68 (0.55–0.79); on 2 cores, 0.95 |
| `task status` without TLS | 0.60 (0.45–0.65); on 2 cores, 0.73 |
| `group list`, `cluster status`, `node list` | 0.64, 0.66, 0.69 |
| `kv get`, `kv put` | 0.75, 0.82 |
| `backup check` | 1.14 |
