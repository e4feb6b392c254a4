# The lag on cloud storage, and the wait for an upload group

## Problem
With PUTs of 100 ms at the median and 500 ms at the p99, a checkpoint needs three requests in series: the slowest upload group's PUT, the owner's check of that object, and the publish.
Each adds its tail. The target is a p99 of 0.85 s on ten nodes and 1 s at full size, with 160 PUTs a second.

## The benchmark was wrong in two ways
- Its observer bypassed the proxy, so the lag omitted the read. It now reads through the proxy, with one GET. Commands send two more, for the final copy and the mirror, which matter only after a deletion.
- The proxy forwarded to MinIO, which ignores `If-Match` for a missing object. So the owner kept a [mirror](checkpoint-mirror.md) that it would not keep on Amazon S3. The proxy now enforces the condition.

The first correction raises the figures, and the second lowers them.

## Options
A model with independent log-normal latencies compared them at full size: 21 upload groups, a 160 ms interval, 18 ms to confirm the owner, no mirror, and the observer's read.

| Variant | p50; p99, s | Log; checkpoint PUTs/s | Stored bytes |
|---|---|---|---|
| Before | 0.87; 1.30 | 145; 6 | 1 |
| [No lock age](lock-age.md), which all later rows have | 0.72; 1.15 | 145; 6 | 1 |
| Four flushes in flight instead of two | 0.71; 1.10 | 146; 6 | 1 |
| That, and the next object repeats pending segments | 0.65; 1.03 | 146; 6 | 1.28 |
| Checks and publishes hedged at their median | 0.69; 1.03 | 145; 8 | 1 |
| Checks and publishes sent twice at once | 0.63; 0.93 | 145; 12 | 1 |
| Repeated segments, and hedged at the median | 0.63; 0.95 | 146; 9 | 1.29 |
| **Repeated segments, and sent twice at once** | **0.56; 0.84** | 146; 12 | 1.28 |
| The same with 33 upload groups, as at 1,000 nodes | 0.59; 0.85 | 229; 12 | 1.28 |
| 12 upload groups, every upload twice, the others hedged at the median | 0.54; 0.89 | 151; 9 | 1 |

The model has no slow machines and no transfer time, and repeats a segment up to three times where the code does so once. Real latencies may be correlated, and then a copy gains less.

## Making them safe
**Repeated segments.** A reader already accepts a segment in several objects. The danger is storage that lacks bandwidth: every PUT is then pending at the next tick, and repeating
all of them would multiply the load. So a batch is repeated once, only if its PUT is older than the median, and only up to 4 MiB. It must also be under 1 s old, because its key may be retired.

**Two conditional writes at once.** They have the same body and condition, so at most one lands.

- The loser can answer first, so a failure waits for the other copy. After that the owner reads the object back, as before.
- Amazon S3 may answer concurrent writes with 409. If both copies fail, the next 100 requests go singly, so such storage costs one slow publish in 100. **This has not run on Amazon S3.**
- The slower copy always arrives late. Where storage ignores `If-Match` for a missing object, it could [create a deleted checkpoint](bug-late-write-creates-deleted-checkpoint.md), so writes are not duplicated there.
- A copy gains only the spread of the latency. Below 25 ms between the median and the 90th percentile, requests go singly. The spread comes from one fixed copy, since the faster of two would hide it.

## Measurements
Five nodes, each its own uploader, on four cores of a shared machine with 17% steal; 20 writes/s and a 160 ms interval. The variants alternated three times in the same processes,
for 200 samples each. The backup's checksum matched the clients' history.

| Variant | p50; p99, s | p99 of each period | Check; publish, mean ms | Log; checkpoint PUTs/s |
|---|---|---|---|---|
| Before | 0.62; 1.06 | 1.15, 1.06, 1.01 | 52; 139 | 35; 6 |
| Four flushes and repeated segments | 0.57; 0.96 | 1.03, 0.94, 1.00 | 54; 134 | 35; 6 |
| Only sent twice at once | 0.56; 1.03 | 1.16, 0.89, 0.93 | 39; 109 | 35; 11 |
| **Both** | **0.51; 0.81** | 0.86, 0.81, 0.77 | 38; 101 | 35; 13 |

The last row also had the shorter lock age, but at this rate locks held the watermark for under 1 ms in every row. A third of the segments were stored twice. The copies raised the owner
from 0.19 to 0.27 cores, without the optimizing compiler. Ten such uploaders, and five nodes at 200 writes/s, saturated the four cores, and those runs were discarded.

On an otherwise idle VM with 32 cores, release 0.6.0 alternated with commit 3e7c6e7b, which has all of this work. `bench lag --nodes 10 --regions 1000 --rate 1000 --churn-per-minute 200 --cloud-storage
--flush-interval 160ms --ramp-up 12s --duration 25s` ran on 16 cores, without the nodes' optimizing compiler. The ten nodes are one upload group. Every restore was exact.

| | Lag p50, s | p99, s | Checkpoint PUTs/s |
|---|---|---|---|
| 0.6.0, with its mirror and without the observer's read | 0.79, 0.75, 0.73 | 1.36, 1.29, 1.22 | 3.3–3.5, and as many for the mirror |
| 3e7c6e7b, with the observer's read | 0.43, 0.38, 0.40 | 0.71, 0.70, 0.73 | 10.8–11.6 |

## The wait for an upload group
An uploader waits for every node that has relayed recently. The checkpoint needs those nodes too, so the wait is free, except in two cases:

- **A node has lost its last group.** The uploader waited a whole interval for it, seven times in a row. That was the last step of 30% of the rounds [at full size](where-the-time-goes.md#why-the-last-ones-were-last).
  The node now tells its uploader, at the first tick without a segment, and also when it changes its uploader. A release without that call returns an error, which is ignored.
- **All senders of a batch are new,** as after a hedge or a node's first leadership. That batch waited a whole interval, and now waits 20 ms.

Three idle nodes with a 160 ms interval transferred one group about every 1.5 s, so one node kept losing its only leadership. The variants alternated three times, for 130 samples each, on the shared machine.

| | Lag p50; p99, s | p99 of each period | Mean wait for the upload group | Batches that timed out | Log PUTs/s |
|---|---|---|---|---|---|
| Before | 0.15; 0.38 | 0.38, 0.36, 0.35 | 46 ms | 1.4 a second | 5.8 |
| Both changes | 0.13; 0.23 | 0.24, 0.23, 0.21 | 4 ms | None | 6.8 |

## Requests at 1,000 nodes
Upload groups of 16 would need 394 log PUTs a second. Their size limit now grows from 16 at 256 nodes to 32 at 512. By arithmetic, with 10% of hedges and 13 checkpoint PUTs, that gives
137 a second at 300 nodes in three zones, and 240 at 1,000.

Each uploader also read the whole `checkpoint.json` every 2 s, to notice a wrong mount. That poll is deleted. An object in the wrong location makes the owner reject its senders' runs,
so the uploader checks only when a sender starts a new run. The poll never prevented that rejection either.
