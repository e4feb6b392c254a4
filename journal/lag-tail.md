# The tail of the lag

## Budget
With aligned ticks the lag peaks just before each publish, at the flush interval, plus the age of the oldest unpushed
lock at the previous tick, plus the slowest node's flush. Means per stage with 12 nodes, 600,000 regions, 50,000
writes/s and 6,000 region operations a minute, on an idle 32-core EPYC VM, at 266d056:

| Interval | Lock age | Timestamp | Close | Watermark | Seal | Encode | PUT | Sum | Measured maximum |
|---|---|---|---|---|---|---|---|---|---|
| 2,000 ms | 79 | 2 | 8 | 1 | 11 | 20 | 36 | 2,157 | 2,240 |

The largest term after the interval is the commit latency, as lock age. No lock was old enough to need a push.

## Raft snapshots stalled the apply thread
A RocksDB checkpoint flushes every memtable, and SOFAJRaft saves a snapshot on the apply thread. A leader then commits
nothing, and its transactions hold their locks in other groups too. Now a background thread flushes first. One run of
each, with the load above; the host took more CPU from the VM during the first (220 s against 79 s).

| Commit | Mean stall (snapshots) | Commit p99 | Lag p99 | Lag maximum | Flushes with a lock push |
|---|---|---|---|---|---|
| f81ae06 | 620 ms (40) | 524 ms | 2.44 s | 2.60 s | 41 of 268 |
| 266d056 | 64 ms (37) | 169 ms | 2.22 s | 2.24 s | 0 of 271 |

The `baseline` tag already has this change. Three alternating runs with the same load (`--ramp-up 45s --duration 60s`)
show no further gain outside the spread:

| Commit | Lag p99, s | Lag maximum, s | Commit p99, ms | Node cores |
|---|---|---|---|---|
| `baseline` (88d9913) | 2.33, 2.26, 2.19 | 2.54, 2.31, 2.34 | 287, 231, 201 | 13.1, 12.9, 10.8 |
| 804967d | 2.20, 2.20, 2.25 | 2.27, 2.27, 2.42 | 178, 197, 226 | 10.8, 11.3, 11.2 |

## Switches and difficult transactions
`bench lag --nodes 6 --regions 12000 --rate 8000 --churn-per-minute 600 --ramp-up 40s --duration 60s` at acf0c95. Four
clusters ran at a time, each pinned to 8 cores. All 24 runs restored exactly. The host took CPU from the VM during the
first run of each row.

| Variant | Lag p50, s | Lag p99, s | Lag maximum, s | Commit p99, ms |
|---|---|---|---|---|
| Default: aligned, deltas, hedged | 1.41, 1.20, 1.17 | 2.50, 2.15, 2.18 | 2.68, 2.21, 2.20 | 405, 122, 123 |
| Staggered ticks | 1.89, 1.88, 1.82 | 2.30, 2.17, 2.18 | 2.40, 2.19, 2.23 | 236, 114, 111 |
| Per-region reports | 1.49, 1.21, 1.18 | 3.21, 2.16, 2.18 | 3.76, 2.22, 2.23 | 948, 134, 129 |
| `--cloud-storage`, hedged | 1.73, 1.55, 1.54 | 2.92, 2.74, 2.65 | 3.28, 2.93, 2.84 | 349, 116, 120 |
| `--cloud-storage`, plain | 1.61, 1.58, 1.53 | 2.98, 2.68, 2.70 | 3.21, 3.07, 2.90 | 194, 120, 118 |
| An open transaction, 10,000 keys every 3 s, a step to 1.5x | 1.48, 1.21, 1.19 | 2.54, 2.22, 2.20 | 2.73, 2.26, 2.25 | 484, 141, 153 |
| A client that dies after its prewrite, every 7 s | 1.25, 1.23, 1.22 | 2.29, 2.17, 2.16 | 2.38, 2.23, 2.23 | 207, 121, 113 |

- Aligned ticks gain 0.67 s at p50 and nothing at p99. They cost 10 ms of commit p99, and a mean PUT of 36 ms against 20.
- Hedging gains nothing measurable with 6 nodes. It is meant for the slowest of 300 PUTs, which this does not test.
- Per-region reports cost nothing measurable at 12,000 regions. See [coverage-map.md](coverage-map.md) for 600,000.
- In two runs one of about 30 long and bulk transactions did not commit. They draw from the same accounts, so a conflict
  is likely, but the cause was not recorded.

## Failures
4 nodes, 8,000 regions, 5,332 writes/s, 512 MB heaps, on a shared machine at load average 20 to 116. One run each, with
`bench lag --storage URL --task NAME` as the observer; these runs did not check a restore. A pause lasted 25 s.

| Event | Maximum lag |
|---|---|
| Node: kill, pause | 3.30 s, 3.14 s |
| Owner: kill, pause | 4.66 s, 3.64 s |
| Placement leader: kill, pause | 4.35 s, 5.13 s |
| A transaction open for 10 minutes, which then committed | 4.75 s (p99 3.18 s) |
| Object store paused for 5 minutes | Below 3 s again 2.4 s after it resumed |

The outage left 1.6 million records, so the catch-up ran at over 100 times the write rate. Sampled once a minute, no
node's old generation exceeded 84 MB, and commit p99 stayed at 121 ms.

## After the early flush and staggered ticks
The sections above predate the [early flush](early-flush.md). [Performance](performance-0.4.0.md#lag-on-one-machine) has
the repeated runs. Old and new did not alternate, and most ran on different machines, so small differences mean nothing.

| Figure | Before | At 754526b, on 8-core cloud VMs |
|---|---|---|
| Defaults, 6 nodes: lag p50; p99 | 1.17-1.41 s; 2.15-2.50 s | 1.75-1.95 s; 2.14-2.21 s |
| `--cloud-storage`: lag p99 | 2.65-2.92 s | 2.62-2.82 s |
| Long and bulk transactions with a step: lag p99 | 2.20-2.54 s | 2.33-2.41 s, now with orphaned locks too |
| A 10-minute transaction: maximum lag | 4.75 s, on a shared machine | 2.79 s |
| Catch-up after a 5-minute outage at 12,000 writes/s | 7.7 s, about 40x | 8.1 s, 38x |
| Bytes per idle flush | 235 | 254 |
| Node CPU of the task; with changelog appends | 1.7%; 2.4% | 1.7-1.9%; 2.3-2.5% |

- With 6 nodes, staggering costs 0.6-0.7 s at p50 and gains nothing at p99. Its gain appears only at full size.
- Hedging still gains nothing measurable with 6 nodes.
- The task's CPU is 0.5% upload, 0.35% encode, 0.25% seal and 0.7% other work in the agent, the feed and the watermarks.
- Beside the 14 orphans that the interval implies, 2, 1 and 1 of about 33 long and bulk transactions did not commit. The
  cause was again not recorded. A [later run](lock-expiry.md) showed conflicts.

With 12 nodes and 50,000 writes/s, `baseline` and ed1bc6a alternated in this order. The tail follows the time that the
virtual CPUs waited for the host more than it follows the commit.

| Commit | CPU wait, s | Lag p50, p99, maximum (s) | Commit p99, ms | Node cores | Mean PUT, ms | PUTs per node and interval |
|---|---|---|---|---|---|---|
| `baseline` | 1,032 | Failed | | | | |
| ed1bc6a | 416 | 2.06, 2.73, 3.07 | 757 | 11.0 | 35 | 0.81 |
| `baseline` | 489 | 1.35, 2.50, 2.60 | 587 | 12.8 | 57 | 0.92 |
| ed1bc6a | 212 | 2.02, 2.30, 2.41 | 255 | 12.9 | 27 | 0.89 |
| `baseline` | 28 | 1.27, 2.25, 2.52 | 264 | 13.0 | 45 | 0.92 |
| ed1bc6a | 87 | 2.05, 2.32, 2.49 | 281 | 11.7 | 26 | 0.83 |

In the failed run, calls to placement timed out and 82 transactions had an unknown outcome, above the checksum
comparison's limit of 28. It printed no lag.

## Wrong guess
Locks were expected to be the tail of a healthy cluster, and a lower push age was planned. They become the tail only
under [overload](hot-group-overload.md), which none of these runs reached.

## Cloud-like storage with 19 uploaders
At full size the p99 was 2.64 s against a target of 2 s, in one run on saturated machines. No large cluster was available afterward.

A throwaway discrete-event model had 19 teams of 16 nodes, a 160 ms interval, locks of 150 ms, closes of 20 ms, the combiner's wait, both hedges, the limit of
two flushes in flight, and serial publishes. Each row is 400 modeled seconds, and changes only what it names.

| Variant | Lag p50, p99, maximum (s) | Log and checkpoint PUTs/s |
|---|---|---|
| Before | 0.89, 1.41, 1.91 | 125, 5.3 |
| Uploads hedged at the 90th percentile instead of the 95th | 0.85, 1.39, 1.83 | 131, 5.4 |
| Checkpoint writes hedged | 0.89, 1.31, 1.67 | 125, 6.0 |
| Object checks hedged | 0.89, 1.43, 2.05 | 125, 5.3 |
| **All three: built** | 0.85, 1.21, 1.47 | 132, 6.1 |
| Four flushes in flight | 0.87, 1.45, 2.67 | 126, 5.4 |
| Four flushes, and up to three copies of everything at the 85th percentile | 0.81, 1.17, 1.43 | 139, 6.7 |
| Closes of 60 ms: before | 1.13, 1.65, 2.05 | 157, 5.0 |
| Closes of 60 ms: built | 1.11, 1.53, 2.25 | 166, 5.7 |

The median is near its floor: 150 ms of locks, about 480 ms until the slowest of 19 teams has closed, uploaded and been checked, 110 ms for the publish, and half an interval.
A publish counts twice in the tail, because a slow one is old when it lands and also delays the next. Checks are hedged although the model shows no gain:
one lost response stalled the checkpoint for the read timeout of 20 s. With slow closes, late nodes get objects of their own, and the PUTs exceed the budget of 160.

**The model does not explain 2.64 s.** Head-of-line blocking behind the limit of two flushes was my first guess, and it was wrong. A 503 costs one short retry.

Thirty real nodes in teams of two, on a busy machine, did show peaks of 2.4 to 3.1 s, and on a saturated one stalls of 14 to 110 s. In a trace the coverage was fresh
while one checkpoint write took over 10 s. The cause was the benchmark's proxy, which sent all requests for one object to the server one at a time. Every uploader and
coordinator reads `checkpoint.json`, so the write waited in their queue. Reads are now concurrent. Whether that queue contributed at full size is unknown.
Outside the stalls, old and new ran side by side once on saturated cores. Their maxima over 10 s were 1.20-1.58 s and 1.18-1.62 s, so that run shows no gain.
