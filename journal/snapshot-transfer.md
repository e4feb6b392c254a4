# Replacing a full node

## Problem

By reading, 0.4.0 could never copy a group of 133 GB: a download did not resume, and the log was truncated before it ended.
[Resumable downloads](replica-integrity.md#downloads-that-finish) had only run in one process. This entry records them on separate machines.

## Scaled-down limits

Six nodes held groups of 0.8 to 1.2 GB, under 2,000 writes/s. The receiver's link was limited to 200 Mbit/s, so a download took 40 to 110 s.
`store.snapshot_log_bytes` was 128 KiB. A leader thus saved a snapshot about every second, and deferred one for at most 8 MiB of log.
Each case ran once.

| Event during a download | Before | After |
|---|---|---|
| The receiver is stopped for 6 s | It lost all of 874 MB | Three downloads lost nothing |
| The leader is stopped for 5 s, and another is elected | The download started again, and ended 44 s later | Unchanged |
| The log is truncated | | A second snapshot took under 3 s, after 110 s for the first |
| The group returns to its preferred leader | It lost 456 MB | The return waits; not run on machines |

In the run with the first two events, all 92,914 payments committed, and lag was 0.58 s at p99 and 2.2 s at most.

## Two defects

**Silence ended the deferral.** A follower counted as lagging only while it answered. After a second the leader saved the snapshot that
it had deferred, and offered that one. Compaction had rewritten the whole group meanwhile, so no downloaded file was in it. In a large group
the loss would be everything compacted since the download began. A lagging follower now counts for 30 election timeouts. The limit on the
log's growth is unchanged. The run after the change had no moves shortly before it, so it also had less compaction to lose files to.

**The return of a leadership restarted a download.** SOFAJRaft refuses transfers during a membership change, but a node with a new disk
rejoins without one. The return now waits for the download.

## Left

A new leader has other files, so an election or an operator's transfer still costs the bytes so far. Finishing from the former leader
would need it to serve a snapshot as a follower, and the new leader to hold a log that it has not deferred. That was not built. At 133 GB,
a download needs about 25 minutes from one leader in total, and files that compaction replaces in between are copied again.

**A failed attempt: reuse the equal files of another leader.** The download linked each file that it had from another node with the same name and checksum.
That passed `knownIssueDownloadStartsOverAtALeaderChange`, whose leaders have equal files. Real replicas do not, because each writes its own SST files.
In a cluster in one process, the three snapshots of a group were compared in pairs:

| Data | Snapshot | Files with equal name and contents |
|---|---|---|
| 20,000 committed values | 41.6 MB | 26 KB, and no SST file |
| Also one restored file of 10.3 MB | 52.0 MB | 10.4 MB for one pair. The third replica gave the file another number, and shared 26 KB. |

So the change would have turned the test green and saved nothing for committed data. It was not kept. A fix has to finish from the former leader.
