# Combined uploads, and a flush every 250 ms

## Problem

The lag cannot be below the flush interval, which was 2 s. At 250 ms, 300 nodes would send 1,200 PUTs a second, or
$15,600 in 30 days at $0.005 per 1,000. The budget is 160 a second, and 10 on three nodes.

## Roofline

The worst lag of a tick is the interval plus the lock age, close, seal, wait for the team, PUT, check and publish.
On three nodes those were 250 + (up to 200) + 4 + 3 + 2 + 17 ms, and two more requests. So the interval and the lock
age are nearly everything. Three nodes need one log PUT and one publish per tick, so 10 PUTs a second allow 200 ms at
best. 250 ms leaves room for hedges. At 300 nodes, 19 teams need 76 PUTs a second, and each uploader takes 2.6 MB/s.

## Measurements

One 30 s run each, on one machine with 32 cores and MinIO. All restores were exact. These runs precede overlapping flushes.

| Cluster | Variant | Lag p50, p99 (s) | Log and checkpoint PUTs/s | Node cores |
|---|---|---|---|---|
| 30 nodes, 20,000 writes/s | Combined, 250 ms | 0.29, 0.51 | 8.1, 4.2 | 15.5 |
| | Direct and staggered, 250 ms | 0.39, 0.49 | 106.7, 8.7 | 15.6 |
| | Combined, cloud-like storage | 0.68, 1.49 | 8.5, 4.2 | 14.6 |
| 3 nodes, 6,000 writes/s | Combined, 250 ms (shared machine) | 0.27, 0.39 | 4.0, 4.0 | 2.4 |
| | Combined, 100 ms | 0.18, 0.21 | 10.0, 10.0 | 2.0 |

By itself, the shorter interval gives the lag. Combining gives none: it removes 89% of the PUTs at the same lag.

A generated log of 24M records has 4,561 objects instead of 9,001, and 0.1% more bytes. Compaction took 11.1 s against
11.0 s. Restore made 126,000 records per CPU-second against 145,000. That run spread objects over the workers by hash,
which loses the early removal of old versions. With one worker per uploader, the nodes used 190 CPU-seconds in both
layouts, but the host was contended and the total was still 8% worse. The command proves eight times as many footers.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What the uploader does | Merge records, or concatenate sealed files | Concatenate: it needs no key and no sort |
| Where footers go | After each segment, or all at the end | At the end, so garbage collection needs one or two GETs instead of 16 |
| How 0.4.0 refuses | A new version of `checkpoint.json`, or of the trailer | The trailer: 0.4.0 opens every log object that it uses or deletes |
| The name | A new suffix, or `.combined.segment` | The latter, which existing storage policies allow |
| Who uploads | An election, or a function of the node list | A function: a disagreement only costs PUTs |
| When a batch closes | A timer, or when all recent nodes have sent this tick | The latter, with a timeout; the mean wait was 2 ms on 3 nodes and 18 ms on 30 |
| Who hedges a slow PUT | Each node, or the uploader | The uploader, with one PUT; nodes wait twice as long |
| Idle tasks | Back off, or keep the interval | Keep it: one write on any node needs a fresh watermark from all |

The name has a digest of the object's run IDs. A new owner can therefore still find each run's last segment from a
listing. The early flush of [early-flush](early-flush.md) is deleted, because it would take a node off its team's tick.

## What failed

**"Waiting for the team is free."** The checkpoint needs every node, so the wait seemed to add no lag. But flushes did
not overlap. At full size on saturated machines a close took 139 ms, the wait 100 ms and the PUT 34 ms, which is more
than a tick. Only 850 of 1,200 segments a second were made, 62% of the batches timed out, and the lag was 2.5 s at p99
with 136 PUTs a second. A flush may now begin while one earlier upload is pending. The next full-size run had a p99 of 1.58 s with 97
PUTs a second, but it also had cheaper closes, so the gain of the overlap alone is unknown. What remains there is mostly
lock age: 4% of the watermarks were over 0.5 s behind, so among 300 nodes nearly every tick has one.

**The owner costs more.** With eight times as many reports, `bench advancer` took 0.42 cores for 300 nodes (shared
machine), and the owner of the full-size run 0.74. At ten times that size its CPU was not measured, and a rebuild took 5.3 s.

**A duplicate hid an earlier chain.** Readers keep the end of a chain that a full report has overtaken. A second copy of
the newest full report took that slot. A test of all 720 orders of six reports found it.

**`keyset list` took combined objects for cleartext**, and would have shown a key in use as unused. It read trailers
by itself, outside the common read path.

**A wrong mount no longer showed.** A node that relays is never rejected, so its snapshot files went to the wrong
location without end. It now checks its location before a snapshot, and so does an uploader before it accepts segments.
