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
