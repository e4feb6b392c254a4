# 40,000 SST files in one group

## Problem

A restore ingests one SST file of about 2.6 MB for each Raft entry. At 40 TB on 300 nodes, a group gets 38,000 files in
15 minutes, one every 24 ms. No test had had more than 1,500.

## Method

The costs depend on the number of files, so the files were made small. All runs shared 12 cores with other work, at a
load average of 8 to 44, and had a limit of 20,000 file descriptors. Figures are single runs unless several are given.

- A program that is not committed ingested files of 10 rows through `Storage`, as 8 interleaved ascending sequences.
- `tidemark restore` loaded 16M records into 3 nodes on tmpfs, with `SliceLoader.MAX_BATCH_BYTES`, the attachment
  threshold and the follower window divided by 340, and `store.snapshot_log_bytes=600000`. Each group got 36,000 files
  and saved 100 Raft snapshots, as it would at full size.

## What release 0.2.0 did

| Files | 5,000 | 10,000 | 15,000 | 20,000 | 30,000 | 40,000 |
|---|---|---|---|---|---|---|
| ms per ingestion over the last 5,000, ext4 | 9.4 | 34 | 51 | `Too many open files` | | |
| The same on tmpfs, with `max_open_files` | 4.2 | 18 | 39 | 55 | 95 | 155 |
| **Now**, ext4 | 1.5 | 1.3 | 1.0 | 1.0 | 1.1 | 1.3 |

RocksDB builds a new list of all files for each ingestion. That made 45 minutes on the apply thread of every replica,
so the projected restore of 24 minutes was impossible. It is 48 s now.

## What each change gained

| Cause | Change | Before | After |
|---|---|---|---|
| One version edit for each file | Batches of a sixteenth of the stored files | 2,712 s | 48 s |
| One descriptor for each file | `max_open_files`: half of the process's limit, divided among its replicas | Fails before 20,000 files | 10,500 descriptors for 108,000 files |
| A checkpoint links the files on the apply thread | `GetLiveFiles` there, and the links in the background; ext4, empty memtables | Stall of 536 ms at 15,000 files | 5 ms, and 11 ms at 40,000 |
| A snapshot syncs every link | Files with another link are skipped; ext4, 15,000 files | 3,577 ms | 77 ms |
| SOFAJRaft rewrites its list of files after each download | It is written once; an empty node gets 108,000 files | Unfinished after 199 s | 35, 61, 73 s |
| SOFAJRaft reads an entry to get its term | Attachments are read on first use; 351 real files | 653 reads, 407 for terms | 246, all for the slower follower; no measurable CPU gain |

The batches were measured with a limit of 1,024 files. It is 512 now, which shortens the longest stall. At full size, the
thread that prepares each Raft snapshot ingests most batches.

## The whole restore

| | 118 files in each group | 36,000 |
|---|---|---|
| Restore, with the right checksum | 18 s | 216, 184 s |
| CPU-seconds of one node | 43 | 413, 439 |
| Mean stall of a snapshot while loading | | 142, 105 ms |
| Restart of a node until it is healthy | 6.4 s | 6.5, 8.7 s |

The file count thus costs a node about 400 CPU-seconds, 4% of a full-size restore. Snapshots remain quadratic in total:
on ext4 each takes 2 s in the background at 40,000 files, to link them and to delete its predecessor.

Afterward the cluster ran 4,000 writes/s with a task for 45 to 60 s, with snapshots 8 times as often as by default:

| Files and code | Load average | Mean stall, ms | Commit p50, p99, maximum, ms | Lag p99, s |
|---|---|---|---|---|
| 36,000, old checkpoint | 12 | 456 | 61, 430, 919 | 2.3 |
| | 17 | 474 | 66, 490, 979 | 2.2 |
| 36,000, now | 8 | 62 | 58, 106, 332 | 2.0 |
| | 22 | 88 | 63, 404, 959 | 2.3 |
| | 44 | 92 | 71, 282, 912 | 2.3 |
| 118, now | 25 | No snapshot | 63, 161, 462 | 2.1 |

The stall fell clearly, but the other work hides the effect on the tail. Three more runs, one old and two new, met a
load average of 48 to 80. They fell behind, with a p99 of 18 to 29 s, and their restarts took 11 to 15 s.

With 36,000 files a node used about 1.0 core instead of 0.6. Only a tenth of its files could be open, and a lookup
then took 86 µs instead of 11 to 14. The limit of the systemd unit keeps all of them open, but could not be set here.

## Why batching cannot change an answer

Replicas cut batches at different entries. The first design relied on the restore's fence to hide that, but a check of a
transaction reads its primary key even there. So the storage ingests the queue before any point read, write or iterator
that overlaps a queued file, before a checkpoint and at the end of the restore. Only bulk reads rely on the fence.
A file is verified when its entry is applied, because only then can the command be rejected.

## Not kept

| Option | Result | Why not |
|---|---|---|
| `force_consistency_checks=false` | 9.1 instead of 15.5 CPU-ms at 10,000 files | Still quadratic, and it removes a check. |
| Merging the files afterward | 1.6 CPU-seconds for 100 real files, with uncompressed output | At least 1,900 CPU-seconds and 300 GB of writes for each node, just when service resumes. Compaction merges the ranges that are written anyway. |
| Files of 64 MB, sent in parts | Not built | It removes every cause, but needs a new command and partial files in snapshots, and writes each byte twice again. |
| Fewer snapshots while loading | Not built | It saves under 4%, and a restart would replay gigabytes more. |

## Wrong guesses and a defect

- That the manifest limit of 1 MiB would rewrite the manifest for each file. RocksDB 11 treats it as a minimum.
- That interleaved sequences would cause compactions. Every file went to the last level.
- With `max_open_files`, RocksDB opens only 16 files at its start and no longer notices a truncated one, so loading a
  snapshot now compares all sizes. The first version of that check raced with the compaction that starts at once, and
  a restart failed for two minutes. Only the cluster showed it. No release had this defect.

## Not measured

Files of real size, a cold page cache, and the whole restore on a disk.
