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

## Compaction with deletion

`bench compact` now uses the ledger generator of `bench restore`, and times compaction and deletion in sequence. A
profile of the whole VM with a cold JVM had no single bottleneck: 18% idle, 18% first use of memory pages, 15% compiler
and collector, 15% Java code, 10% zstd and 10% MinIO. Two changes followed from it: an upload is read back and compared
as bytes instead of being decompressed, and four delete requests run at once.

MinIO on the same machine hides latency, so the benchmark was also run on a wrapper that delays each request by 30 ms
plus its size at 80 MB/s. That led to 8 concurrent read-back requests, and 128 footer reads instead of 32.

| Storage | Version | Compaction (s) | Deletion (s) | Records/s for both |
|---|---|---|---|---|
| MinIO, alternating | Before | 17.1, 16.1, 16.9 | 4.6, 4.4, 3.8 | 1.11M, 1.17M, 1.16M |
| | All four changes | 16.9, 15.2, 15.9 | 3.2, 3.0, 3.1 | 1.19M, 1.32M, 1.27M |
| Delayed, one run | The first two | 29.4 | 9.4 | 619,000 |
| | All four | 25.2 | 3.0 | 852,000 |

The gain on MinIO is 10%, not the 35% that it first appeared to be. On the same VM the old code did 737,000 records/s
50 minutes earlier, and the first two changes 995,000 in between: the VM's own speed had changed. Reading each file back
right after its upload, instead of in a separate phase, gained nothing by itself (27.0 s both ways). Reusing zstd
contexts would save 2% of the samples, and was not built.

## Reading a day of compacted logs

`backup check`, `verify` and `changes` take about 1 s on 2,000 records. On 8 million records in segments they take 0.9,
3.9 and 20 s, the last to print 2.3 GB. The worst case was small logs of a large cluster: every manifest lists 600,000
regions, and logs were read one at a time. The replay state is now decoded only where it is used, and the files of 32
logs are read together. With 144 logs in local files, on the shared 32-core machine:

| Command | Before (s) | After (s) |
|---|---|---|
| `backup changes --prefix` | 9.3, 10.6, 10.2 | 2.6, 2.7, 2.7 |
| `backup verify` | 10.9, 10.5, 10.7 | 3.4, 3.2, 3.1 |
| `backup describe` of 700,000 objects, with parallel listing | 4.7, 8.0, 6.7 | 3.8, 2.9, 3.0 |

## What the commands showed on a cluster

For 200 s under load and churn, two compactors were killed or paused 11 times, and 29 pairs of `backup truncate` ran at
once, with one killed or paused in 21 of them. All 23 restores and dry runs beside them matched the clients' history.
That run, damaging each object in turn, and reading the code found four smaller defects:

| Defect | Fix |
|---|---|
| `backup verify` failed in 3 of 22 runs, because retention passed the earliest time that it had chosen | It reads in time order, and starts over from the new earliest time. |
| A truncation that was killed after its window update left no audit record | The record comes first. |
| A fully compacted backup without `checkpoint.json` was reported as absent, not as damaged | The window also identifies an incarnation. |
| A clock that had been ahead delayed deletion by that long | A grace period that starts in the future is restarted. |

## Known limits

- Each compacted manifest holds a full report of every node, and a restore downloads one manifest per 10 minutes of log.
- Compacted logs are not merged again. Without retention the window grows by 144 entries a day.
- Compaction sorts through the local disk. The measured logs fit in the page cache; the 51 GB of a full 10-minute interval
  did not fit on the VM's disk. [Rolling snapshots](rolling-snapshots.md) need no disk.
- A backlog after an outage is named by the time of its upload, so each 10-minute step within it read all of it. [That is now linear](snapshot-policy.md#catching-up).

## Removed tasks

The registry forgets a task as soon as its removal is in storage, so the last grace period's segments, and any retired snapshot,
stayed until an operator ran `backup compact`. These options were compared by reasoning, and the last was built.

| The compactor finds a removed task | Defect |
|---|---|
| In the registry, until it is cleaned up | It counts toward the task limit and shows as `removing` for an hour, or forever without a compactor. |
| In a new field of the registry | Processes of the previous release refuse unknown fields, which breaks a rolling upgrade. |
| By listing the buckets of the remaining tasks | It misses a bucket's last task, and meets the backups of other clusters. |
| In its own copy of the task's settings in ZooKeeper | It misses a task that no compactor has seen. |

It only expires and deletes, with the code that it uses for a live task. Applying retention would give up restorable times after
the operator has been told that the backup stays. The last step waits a grace period, for a compaction that was running at the
removal, and lists all garbage again, because a deletion that fails after its window update is otherwise repeated only at the next one.
