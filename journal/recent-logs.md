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

## Not built

- Hourly and daily logs. A month of one key's history reads as many logs as before.
- Several compactors for one log. The proof of a period needs the replay state of the one before, so time cannot be divided without a pass over the footers first.
  Dividing the keys would download every segment several times.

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
