# Slow storage makes the nodes send more PUTs

**The feedback is real, and it is not fixed.** When storage suddenly slows down, nodes take that for a slow uploader and upload directly. Storage that is short of capacity
then stays saturated. The best small change removes this for a moderate slowdown only, and makes another fault five times as long.

## At full size

In [the run with a standby](full-size-with-a-standby.md), the host took up to 48% of the CPU time of the one MinIO machine. The 300 nodes flushed every 160 ms.
The rates are sums over all nodes, per second, in the 30 s from each time.

| From | Checkpoint | Log PUTs | Combined objects | Hedged PUTs | Hedged relays | Segments | Mean PUT of an uploader | Uploads over 2.5 s, in all |
|---|---|---|---|---|---|---|---|---|
| 13:34:30 | | 129 | 125 | 4 | 8 | 1,678 | 47 ms | 0 |
| 13:35:00 | | 150 | 138 | 9 | 60 | 1,610 | 100 ms | 0 |
| 13:35:30 | | 168 | 131 | 13 | 83 | 1,473 | 78 ms | 0 |
| 13:36:00 | Lag up to 7 s | 322 | 197 | 73 | 157 | 1,193 | 484 ms | 366 |
| 13:36:30 | | 177 | 138 | 28 | 79 | 1,335 | 238 ms | 0 |
| 13:37:00 | Stalls from 13:37:18 | 200 | 109 | 48 | 118 | 920 | 618 ms | 1,064 |
| 13:37:30 | Owner killed; lag up to 22 s | 374 | 256 | 74 | 105 | 978 | 769 ms | 942 |
| 13:38:00 | Zone cut off; lag up to 17 s | 573 | 181 | 205 | 143 | 712 | 1,748 ms | 967 |

- The PUTs rose to 2.5 and 2.9 times the first rate while the nodes stored fewer segments. The last row includes the attempts of the zone that was cut off.
- Direct uploads are only a part. From 13:37:30, about 44 PUTs a second were neither a combined object nor a hedge, but the combined objects doubled, because upload groups split over several uploaders.
- From 13:37:20 to 13:37:40, nodes avoided an uploader about 470 times as slow, 220 times after the relay timeout of 5 s, and 310 times as overloaded.
  "Overloaded" is not caused by storage: placement had marked those nodes as [slow](slow-nodes.md), and their machines had up to 62% steal. The refusals also occur outside the stalls.
- **Uploads held the checkpoint.** At 13:37:30, before the kill, the blockers were `upload_failing`, `no_report` and `predecessor`. The owner's object checks took 78 ms on average, and its PUTs 138 ms.
- **The new owners probably waited for the same uploads.** The elections took about 2 s after the kill and 3 s after the cut, and the first publishes 7.5 s and 10.3 s more.
  In the 30 s of the first, 202 uploads took over 5 s and 22 over 10 s. The second also needed new leaders for the lost zone's groups. No blocker was sampled in either wait, so this is an inference.

The samples cannot separate the stall that the steal alone would have caused from the part that the feedback added.

## The cause

`SegmentRouter` starts the second uploader after twice the 90th percentile of its last 100 uploads, and a direct upload after the same delay again.

1. The percentile needs ten completed slow uploads to rise, and slow uploads complete late. So every node uses the old delay of 400 ms when storage slows down.
2. An uploader's hedge doubles a group's PUTs, and the second uploader doubles them again. The direct uploads add one PUT for each node, 16 or more for each group, and each is hedged too.
3. In saturated storage, any route may finish first. Three lost races, or one relay timeout, make a node avoid a healthy uploader for 30 s. Each node decides alone, so the group splits, and the PUT rate stays high after storage has recovered.

## In process

32 nodes in two upload groups ran the real router, combiner and uploader over loopback gRPC, with a tick of 160 ms and two pending flushes each. The store shared its capacity equally among
all PUTs beyond five. A PUT took 20 ms ± 50%, then the time below for 15 s, then 20 ms again. The steady rate is 13 PUTs a second, and the capacity at 300 ms is 17.
Each cell has the slowest upload, and the PUTs a second 5 to 10 s after the recovery. All are single runs on a shared machine; a range covers two.

| Variant | 300 ms | 300 ms, second uploader overloaded | 600 ms | 2 s | Two silent uploaders, fast storage |
|---|---|---|---|---|---|
| Unchanged | **12.3-13.6 s**; 38-56 | 14.8 s; 50 | 15.2 s; 38 | 15.3 s; 38 | **1.0 s** |
| No hedged PUTs | 0.5 s; 13 | | 14.3 s; 63 | | |
| No timer starts the direct upload | 1.2-1.3 s; 13 | 13.9 s; 31 | 3.1 s; 13 | 11.4 s; 44 | 5.2 s |
| Direct only after both relays have failed | **1.0 s**; 13 | 0.7 s; 13 | | 12.8 s; 38 | **5.6 s** |
| No hedged relays | 0.7 s; 13 | | 1.4 s; 13 | | |
| Neither kind of hedge | 0.5 s; 13 | | 0.9 s; 13 | | |

At 300 ms the store has enough capacity, so the whole stall comes from the extra requests. One silent uploader cost 0.6 s in the first, third and fourth variants.

A first store, with five slots and a FIFO queue, showed no feedback at 300 ms: the slowest upload took 0.7 s, and no node uploaded directly. The order of service matters, and MinIO's was not measured.

## Decision

The code is unchanged. "Direct only after both relays have failed" is a few lines, but it has two faults:

- Two silent uploaders, or one that is silent and one that is overloaded, then cost the relay timeout of 5 s. The run had several nodes on each machine and many overloaded ones.
- The relay timeout itself restarts the feedback. At full size it expired 220 times in the longest stall, so the change might not have helped there.

`backup.hedged_uploads = false` turns off both kinds of hedge. One slow PUT then delays the checkpoint, and a silent uploader costs the relay timeout.

## Next

1. A node cannot tell a silent uploader from one that waits for storage. Let the uploader say so: acknowledge a segment on arrival, and repeat that while its PUT is pending. Hedge and time out on silence only.
2. An uploader whose own link to storage hangs would then keep its group. Let one node of the group, not each, try the second uploader, and move the group if that succeeds.
3. Let a node skip uploaders that it knows to be overloaded, so that they do not use up its two relays.
4. Give `RequestHedger` a budget. Its percentile limits hedges to 10% only in a steady state; here they reached 24% of the PUTs, and 36% with the zone cut off.
5. Make the routing a state machine without a clock, and test in simulated time that the PUT rate stays bounded at every storage latency. Then repeat the run with the log on several servers.
