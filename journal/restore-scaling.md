# Restoring real agents' data on 4 and 16 machines

## Problem

The [first figures](parallel-restore.md) came from generated data, and scaled at 64% instead of 80%. The suspects were
the second write of each byte, the single-threaded proof and cold JVMs.

## Input

42 nodes on 14 VMs, with 84,000 regions and 6,000 splits, merges and moves, wrote 121.5M ledger records in 9 minutes.
The source was overloaded and ran with `store.lock_push_age=2s`. Each target VM got a copy of the 15 GB on tmpfs. That
halves its page cache, so temporary files reach the disk sooner.

## Result

[Performance](performance-0.4.0.md#restore) has the final runs. **Scaling is 49% by the medians, and 37% for release
0.1.0 in the same series.** With similar shares, 9.1M records for each of 4 nodes and 7.6M for each of 16, it is 64%.

| Per node, medians | 0.1.0, 4 VMs | Now | 0.1.0, 16 VMs | Now |
|---|---|---|---|---|
| CPU-seconds | 166 | 150 | 70 | 60 |
| Sent, GB | 4.5 | 3.7 | 1.4 | 1.0 |
| Written to disk, GB | 16.0 | 11.2 | 2.5 | 1.3 |
| Preparing and balancing, s | 1.4 | 1.3 | 1.6 | 1.7 |
| Reading, s | 9.4 | 9.7 | 4.7 | 6.4 |
| Sorting, s | 5.6 | 5.1 | 1.4 | 1.4 |
| Loading, s | 34.8 | 39.9 | 26.6 | 19.2 |

Every resource fell, but the time did not: on 4 VMs it is worse, and so is reading on 16. Without the network, with
three nodes on one VM, the same changes take 37.2 s to 31.2 s.

## Where the time goes

- **The slowest link.** Plain TCP between pairs of these VMs carried 29 to 121 MB/s, and four streams 80 to 109 MB/s.
  Earlier VMs had given 260 MB/s. A leader sends its whole share to each follower, so one slow pair delays the end:
  in one run three groups finished in 35 s and the fourth in 64 s. Release 0.1.0 loaded 16 VMs in 12 to 35 s. One VM
  with slow links was left out of the final runs.
- **Warm-up.** The nodes used 599 CPU-seconds on 4 VMs and 961 on 16, which is 30 for each node and 4.0 µs a record.
  In a profile of a node that used about 65 CPU-seconds, 11 went to the compiler and 13 to zeroing fresh pages. The
  first write to a gigabyte costs about 3.5 CPU-seconds on these VMs.
- **Not the proof.** Its thread was sampled for under 2 s of 10,595 footers, during the read.

With a fixed time F and a parallel time W, 80% from 4 to 16 machines needs W ≥ 44 F. F is about 5 s: 30 CPU-seconds
on 8 cores, and the serial stages. An input of this size would thus miss narrowly even on equal links, and by more on
faster ones. A larger one did not fit the VMs' memory.

## What each change gained

Single runs unless a range is given. Equal runs differ by up to 20% in CPU time, so small differences are not evidence.

| Change | Before | After |
|---|---|---|
| The Raft log keeps an SST file as an attachment, which RocksDB links; 4 VMs | 699 node CPU-seconds, loading 45 s | 665, 49 s; by count, 119 B a record less to write |
| One source node's segments go to one worker, in 2 MiB batches; 4 VMs | 665, reading 7.4 s | 745, 15.6 s: **worse** |
| Runs are written in the background and the window is doubled, together with compressed pages; 4 VMs | 745, reading 15.6 s | 672, 11.9 s |
| zstd on the pages between workers; 36.5M records | 275, loading 22.0 s | 244, 13.9 s |
| Reused zstd contexts, together with 8 MiB batches; 16 VMs | 1,103–1,170 | 1,013–1,047 |
| Sort buffers in reused arrays; 16 VMs | 1,013–1,047; 3 and 5 leaders stepped down in two earlier runs | 1,079; 1 stepped down in four runs |
| One decoder and one loader for each core; 16 VMs | 1,079 | 999 |
| Small regions load in slices of one group; 20,000 regions, with all other changes | Loading 16.0–19.7 s | 11.7–12.1 s, as fast as an unsplit target |
| `export` formats pages in parallel, with all other changes | 38–44 s | 22–25 s, with 35% more CPU time |
| Workers reduce a footer to its oldest lock | | No measurable gain |
| Attached bytes count a sixteenth toward a Raft snapshot | | Not measured. A snapshot links every file, which is quadratic at 100 GB. |

## Tried and not kept

| Option | Result | Why not |
|---|---|---|
| Less inlining on the nodes; 16 VMs | 108,000 to 123,000 records per CPU-second | It costs [10% once warm](server-warm-up.md), and a real restore is long. |
| `-Xmn256m`; 16 VMs | 108,000 to 115,000 | Its effect on the write path is unknown. |
| `-Xmn512m` and less inlining, on later code | 117,000 to 132,000 | It meets the target, but only tunes for a 25 s run. |
| Rounds of scans that start small | 5.7–6.8 s for a small restore, as before | It did not recover the second that small restores lost to 0.1.0. That second is in reading; its cause is unknown. |

## Attachments

Sending files outside Raft would let a replica count toward a quorum without having the file. So the entry still
carries it, and only the log's storage differs. An entry can be applied before the local append, on a leader or on a
slow follower. Either thread therefore writes the file, whichever comes first. Falling back to a second write would have
hit exactly the slowest disks.

## Wrong guesses and a defect

- That the disk bounded loading. Halving its bytes gained no time, because the links were slower.
- That keeping a key's versions on one worker would save much CPU time. On 4 VMs it saved none.
- A review found that the new scan pipeline ignored the failure of requests that the proof no longer needed. Their
  threads could outlive the scan and add a run after consolidation, and with reused buffers could also withhold other
  files' records. The sorter now ends its input atomically. No release had this defect.

## Not done

- Rolling snapshots and compacted logs are already partitioned by key. A loader could read its slice straight from the
  bucket, which at 40 TB would save most temporary files and pages. This was [done later](snapshot-restore.md) for snapshots.
- A leader with slow links could hand its group to another replica.
