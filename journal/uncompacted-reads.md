# A narrow read of the uncompacted log

## Problem

A read of one key that includes 20 uncompacted minutes was [projected](bounded-reads.md#many-small-segments) at 3.5 minutes, against a goal
of one. That projection came from a log without churn, locks or storage latency. Measured, the read took 4.2 minutes. It now takes 2.0 to 2.4,
so **the goal is still missed**.

## The logs

Three real nodes ran with the full size's load for each group: 2,000 regions, 1,333 writes a second and a flush every 160 ms. Their segments had
210 records in 28 KB, and 3% had locks. A temporary program then drove the agents' `FlushRun` for 300 groups and 600,000 regions, with 6,000
splits, merges and moves a minute. In its first seconds a segment had 212 records in 31 KB, and 40% had locks.

| Log | Combined objects | Size | Storage |
|---|---|---|---|
| 3 minutes of 400,000 writes a second | 21,375 | 9.4 GB | tmpfs |
| 20 minutes of 8,000 writes a second | 142,500 | 2.4 GB | tmpfs |
| The second, with a block of the first in place of each block that has no selected key | 142,500 | 62 GB | An S3 mock without TLS: 30 ms and 80 MB/s for each request |

Each narrow read returned at most 292 records, and equaled the generator's own list. The real nodes' backup had the checksum of the client's history.

## Roofline for 20 minutes

Every block spans nearly all keys, so a narrow read downloads and decompresses all of them. The CPU times are from one profile of the new code,
before its last change, which replaced four sorted maps with hash maps.

| Resource | Need | Time |
|---|---|---|
| Requests in flight | 142,500 requests of 35.4 ms | 210 s with the former 24; 35 s with 144 |
| Network | 62 GB | 20 s at 25 Gbit/s |
| CPU | 515 s: zstd 150, the S3 client 134, the serial thread 66, compilation 40 | 86 s on 6 cores; 64 s on 8 |
| The serial thread | 2.25M reports: decoding 24 s, two advancers 20 s | 66 s |

## Changes

1. **Requests are limited by their bytes.** The limit was four for each core, sized for 8 MiB each. The same memory now allows up to 24 smaller ones.
   On a slow link, that many reads would all miss a deadline, so only reads up to 128 KiB still have one.
2. **Without encryption, each byte is allocated once.** A segment and a frame were copies of the response, and each block was decompressed into a new array.
   They are now views, and the filter reads a reused buffer.
3. **Each report is decoded once.** A stored lock makes a narrow read prove all keys too, and that was a second `LogProof`. One now has two advancers.
4. **A mispredicted prefetch costs one request.** Each thread's first object took up to three requests for each of its 16 segments.

## Results

Commit 526085db alternated with the same build without these changes. Both had 6 cores, which they shared with the mock and with unpinned
processes of a machine whose load average was 50 to 150. The three runs on the mock were `backup changes` of a prefix, `export` of that prefix,
and `backup changes` of one key.

| Log | Before, s | After, s | Before, CPU-s | After, CPU-s |
|---|---|---|---|---|
| 20 minutes on the mock | 250, 255, 248 | 132, 141, 120 | 612, 712, 719 | 521, 536, 524 |
| 3 minutes on tmpfs | 15.6, 17.6, 18.5 | 14.0, 13.4, 13.7 | 71, 77, 80 | 62, 61, 61 |

The changes were not timed one by one. On tmpfs the first and the last should gain nothing. One run there without the reused buffer and the hash
maps took 15.4 s and 69 CPU-seconds.

An `export` of all keys of the second log took 46 s in one run, of which the serial thread worked 39 s and the advancer 11 s. That log has the
full size's reports, so this replaces the 3 minutes that the restore projection had for the proof. The code gained little of that difference,
and no `restore` was timed.

## Not built

| Option | Why not |
|---|---|
| Skip the blocks of groups that do not hold the range | It would save zstd and most bytes, but no request and no serial work. A watermark vouches for a group's whole changelog, so each move into a skipped group would need another pass. |
| Smaller blocks, or a key filter in the footer | Both change what agents write. |
| Decode reports and run the advancers on separate threads | On 6 cores the total CPU time is the limit. On more than 8, this is the next step. |
