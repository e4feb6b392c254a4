# Keeping a read of the latest time quick

Every block of a segment spans most keys, so a read of one key downloads the whole uncompacted log. At 400,000 writes a second that is 134 objects
and 56 MB for each second. With a compaction interval of ten minutes, an export of 2 MB of recent keys took 146 s at full size, and 79 s with an interval of two minutes.
Recent data is what an incident needs.

## Options

| Option | Verdict |
|---|---|
| A key filter in each segment | Saves zstd, but neither the requests nor the proof, and does not help a prefix. |
| `compaction_interval = "1m"` | 50,400 logs in 35 days, a window of 7 MB, and a month of one key's history ten times slower. |
| Logs of a minute in the window, merged into hours and then days | Not built. Retention counts the spans of the window's logs to detect clock jumps, and dates them by their manifests. A copy follows their boundaries, a repair selects among overlapping ones, and each retires its own segments. Every one of those rules has had a bug that lost history, and all would change. A log of a day would also raise retention's margin from 20 minutes to two days. |
| **Optional recent logs that no window names** | Chosen. |

## The design

A recent log is an ordinary compacted log in `compacted/recent/`. A reader finds them with one listing, appends them to its view of the window, and runs the
unchanged scan. If that fails for any reason, it reads the segments, which are deleted no earlier. So the window, retention, copies and repair did not change,
release 0.6.0 ignores the directory, and the Object Lock pass skips it. `backup verify` still reads the segments, because they are what a restore can fall back to.

The trigger is size, not time: 1,000 segments or 256 MiB. That bounds what a reader needs whatever the write rate. At full size it is due after about 5 s,
and the compactor looks every 10 s. Three nodes get one about every three minutes, and an idle task gets none. There is no setting.

The log of an interval is then a streaming merge of its recent logs, without a local sort. It divides the keys among threads by the block indexes, because the
files of all recent logs start at nearly the same keys. My first idea, the files' first keys, would have given one slice.

The price is that each write is compressed twice, and that the bucket holds one more copy of the last 70 minutes.

## Several compactors

| Option | Verdict |
|---|---|
| Divide the keys | Every compactor would download and decode every segment. By the profile, four would be 2.3 times as fast as one. |
| Divide the objects, with workers as in a restore | It needs RPC between compactors, and a recovery of its own. |
| A fixed grid of periods | It needs no claims, but a slow compactor could no longer take longer periods to spread its fixed costs. |
| **Divide the time, with claims** | Chosen. |

I had believed that time cannot be divided, because the proof of a period needs the replay state of the one before. It only needs an earlier state: a reader of any later period already replays the footers in between,
and skips their blocks. The resulting state is equal, which a test checks. So a compactor claims the period up to the checkpoint with an object of one byte, and the next one starts after that. A claim counts while its
compactor is live in the membership, so there is no timeout, and a dead one leaves a hole that any other fills. A single compactor stores no claims.

The first measurement was bad, and showed an older defect. The proof restored each stream as closed at the start of the read, so every earlier report counted as reordered and was merged region by region.
`backup changes --from` a recent time paid that too. These are periods of 4 s and 0.3 GB of the full-size log, in a warm process on four shared cores:

| Periods ahead of the replay state | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| CPU-s at first; of those on the serial thread | 4.9; 0.8 | 7.8; 3.2 | 10.1; 5.3 | 13.5; 8.4 |
| With the stream restored as closed at time 1 | 4.2; 0.6 | 4.2; 0.6 | 4.6; 0.7 | 5.7; 1.1 |

By arithmetic, 2 million writes a second are 0.37 GB/s. Their recent logs need 5 to 7 cores on any compactors, and the merge 3 cores on the elected one. That rate has not been run.
In a cluster with three compactors, all three built recent logs. One was killed while it held a claim, and the exports of three times had the cluster's checksums.

The elected compactor still sorts a backlog of more than one interval alone.

## No hourly or daily logs

A read opens every log since the snapshot before its time. At full size that is up to 267 for the latest time, and about 800 for a time whose snapshots were thinned. I built that many small logs, and
exported 1/256 of the keys with 30 ms for each request and threads for four cores, three times:

| Logs | Requests | Seconds |
|---|---|---|
| 267 | 539 | 0.8–0.9 |
| 800 | 1,605 | 1.6–2.1 |
| 800, and 60 recent ones | 1,726 | 1.9 |

A full-size log adds one request and about 250 KB, so expect half as much again. A narrow read of any time thus takes seconds, and a month of one key's history reads the same logs as before. A tier would compress every
write a third time, and change the rules of retention that the first table lists. It would pay at about 400 TB, where a snapshot is followed by 2,700 logs and a merge sends most of them through local disk.

## Measured

These ran on a shared machine, with threads for six cores, on a generated log of the full size in memory: 100 s, 40 million records, 7.4 GB. Nine recent logs covered all but its last 10 s.

| Work | Time, s | CPU-s |
|---|---|---|
| The first recent log, in a new process | 12.3 | 34.6 |
| The seventh to ninth, each of 0.74 GB | 2.8–3.0 | 9.8–10.5, or 14 for each GB |
| Merging all nine | 8.3 | 50.6, or 7.6 for each GB |
| `export` of a prefix with 0.4 MB, release 0.6.0, three runs | 8.4–10.1 | 44.2–44.7 |
| The same with the recent logs, alternately, with the same output | 4.6–8.1 | 18.0–21.4 |

So compaction in two tiers costs about 22 CPU-s for each GB, against a goal of 16. Most of what remains of the export is the start of the JVM and the proof of 600,000 regions.
The earlier cost grows with the uncompacted time, up to ten minutes, and the new one does not. Neither was measured over a network.

## At full size on VMs, the target was missed

Commit 1e53a59d [ran](full-size-with-a-standby.md) with 300 nodes and about 350,000 writes a second, which were 130 objects and 60 MB a second in one MinIO. The one compactor used 1.1 of its 8 cores and fell behind.
A narrow export, started 140 s into the load, had not ended after 100 s, because it had to read the segments. A second one, after the load, had not ended after 400 s.

Our first guess was too few requests in flight. It was wrong: two thread dumps of the export show all 192 in flight, 110 and 137 of them in the middle of a body of about 0.4 MB. At least 40 requests
were in all three dumps, which span 4.5 s, while MinIO was 74% idle. **The VMs' tunnel drops packets under many parallel bodies.** MinIO's VM counted 520,000 retransmitted segments and 84,000 TCP timeouts,
and the round trip rose from 3 ms to 50–100 ms. A scan consumes its results in order, so it then waits for its slowest connection; the third dump has 130 idle threads. During the load, MinIO's VM also lost up to 47% of its CPU time to its host.
There is no dump of the compactor at work, but it runs the same scan, and its traffic has the same pauses.

| One receiver on the idle VMs, one run each | Requests in flight | MB/s |
|---|---|---|
| `curl` | 16; 64; 192 | 76; 154; 59 |
| `export` | 24; 48; 192 | 86; 60; 45 |

So that network gave one machine about the rate of the log, and no reader could have kept up with a margin. The run neither confirms nor refutes the target on a real network.

Packet loss alone did not reproduce the stalls. I exported a generated log of 0.65 GB through a router in a network namespace, at 1 Gbit/s with an MTU of 60,000, once each on four shared cores:

| Router's queue | Requests in flight | TCP timeouts | Sent, GB | Seconds |
|---|---|---|---|---|
| 200 MB | 192 | 0 | 0.67 | 13.9 |
| 1 MB | 192 | 500 | 1.10 | 14.7 |
| 1 MB | 24, with threads for one core | 260 | 1.02 | 17.1 |

The concurrency and the timeouts are therefore unchanged. Fewer requests would [slow cloud storage](uncompacted-reads.md), and a shorter idle timeout would discard the progress of reads on a slow link.

### A defect that a real network has too

In those two dumps, 45 and 28 of the threads were fetching a segment's lock frame or decision frame. A read of any range needs both, but the prefetch policy counted only blocks. A narrow read thus skipped the body of a combined object,
and then made two or more serial requests for each of its segments. The policy now counts those requests.

This is a scan of 2,600 objects, or 20 s of the full-size log, with 192 threads on four shared cores. Each object has nine segments of 40 KB with both frames, and no block in the range. The store was a local file
with a delay for each request and no limit on bandwidth; the times are of three runs.

| | Requests | MB | Seconds at 3 ms | Seconds at 20 ms |
|---|---|---|---|---|
| Before | 49,400 | 44 | 1.2–1.4 | 5.4 |
| After | 2,600 | 940 | 0.5–0.6 | 0.4–0.5 |

The price is the bytes: by arithmetic, this case is slower than before on a link below 1.4 Gbit/s. So the change would not have helped on those VMs, and it does not affect the blocks that a compactor needs anyway.

### What remains

- Neither the compactor nor the narrow read has run at full size on a network that carries several times the log's rate.
- A stalled download holds up a scan for up to the idle timeout of 30 s. Bulk reads are not hedged.
- A combined object could store the frames of all its segments together, next to the footers. That would save both the requests and the bytes, but is a new format.
