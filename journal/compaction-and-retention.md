# Compaction and retention without locks

## Problem

Maintenance is the only code that deletes backup data. It must be safe when killed at any request, run twice at once,
or paused for a week between deciding to delete and deleting. S3 offers a conditional write of one object and nothing
across objects.

## Who may delete what

The first two options were rejected by reasoning, without being built.

| Option | Outcome |
|---|---|
| A lock object with an expiry; orphans deleted by age | A paused holder resumes after the expiry and commits files that its successor has deleted as orphans. |
| Outputs tagged with the window revision that they commit against | Safe. But any window change then aborts all work in progress, and a snapshot of 40 TB spans a hundred compactions. |
| **Outputs tagged with their position in time** | A log can only be appended at the compacted time, a snapshot only after the newest. Whatever is behind those two times and unnamed is dead for ever. Logs and snapshots do not abort each other. |

The grace period is then only a convenience for readers. Its start time is written by a *second* window update, after
the retirement was read back. A time chosen before the first write would be wrong by the length of any pause.

## The late segment

The obvious rule deletes every segment whose name sorts before the last compacted one. It is wrong. A group with no
range of the task does not hold the checkpoint, so its upload can be stuck for minutes and land under a name that
compaction has already listed past. When a region later moves to that group, the proof needs that segment: for its
offsets, and as the parent of the next delta report.

| Option | Outcome |
|---|---|
| Delete by name | Loses the late segment. |
| Store the list of names that compaction read | Exact for those names, but a late orphan is never deleted. |
| **Read each footer before deleting** | One more GET per segment, about $5 a day at 300 nodes at $0.0004 per 1,000. Needs no state, and checks the compaction a second time. |

Two more rules follow. Compaction lists again from the start when it meets a gap, *even if its own time is proven*;
otherwise it would pass the late segment's successors as undecodable. And an agent writes a full report at least every
10 minutes of cluster time, which bounds how long an orphan can be a parent.

## What the tests found

`MaintenanceFaultTest` repeats a whole run once per storage request, with a fault at that request and no grace period.
Four bugs were planted to check the tests:

| Planted bug | Result |
|---|---|
| Delete segments by name | Caught |
| No second listing after a gap | Caught |
| Accept a snapshot older than the newest | Caught |
| Accept a log that overlaps the previous one | **Survived** |

The last survived because in every scenario the concurrent run got at least as far as the paused one. A scenario in
which it stops earlier catches it, and also failed on the *unmodified* code: a snapshot build reported damage when a
concurrent truncation deleted its base snapshot. No data was lost, but a healthy backup gave exit status 3. Both
builders now start over with the current window, as every other reader does.

## Speed and file size

The requirement is 800,000 records/s on 8 cores, or 10 µs of CPU per record. Compaction is the restore read path
followed by a writer, so it needed no sort of its own.

The first version cut files at half of a sort thread's memory, 32 MiB. On 8 cores of a machine at load 35 it did
848,000 records/s at 5.2 µs each, but turned 3,003 objects into 56: **54-fold, not 100-fold**. Files now grow to 128 MiB,
and a small heap reduces the number of writer threads before it reduces the file size.

`bench compact --duration 1m` (24 million records in 9,000 segments) on an 8-core cloud VM that also ran MinIO on a memory
file system, including the read-back; every run turned 9,003 objects into 29 and was exact:

| Heap | Compaction (records/s) | Deletion (s) | Snapshot (s) |
|---|---|---|---|
| 6 GB | 852,000; 985,000 | 5.4; 5.4 | 12.1; 11.9 |
| 8 GB | 893,000; 907,000; 976,000 | 5.9; 6.2; 5.5 | 15.1; 14.8; 14.4 |

A third 6 GB run failed because MinIO's trash filled that file system. Compaction and deletion in sequence came to
710,000-805,000 records/s, mostly below the requirement, while using under 5 cores. So the compactor now deletes on its own thread; the
two were not timed together.

With `-Xmx512m`, on the loaded 32-core machine and a memory file system:

| Input | Result |
|---|---|
| 1,000,500 segments (`bench compact --nodes 300 --regions 3000 --rate 150 --duration 6670s`, 2 processors) | 1,000,503 objects to 28; compaction 66 s, deletion 54 s; exact |
| One key with 10 million versions, 592 MB | Compacted, with a snapshot, in 20 s; version 7,654,321 read back at its time |

## Known limits

- Each compacted manifest holds a full report of every node, and a restore downloads one manifest per 10 minutes of log.
- Compacted logs are not merged again. Without retention the window grows by 144 entries a day.
- One compactor builds a snapshot alone. At the 320-400 MB/s above, 40 TB would take about 30 hours, so that size needs
  a longer `snapshot_interval` than the default.
- A backlog after an outage is named by the time of its upload, so each 10-minute step within it reads all of it.
