# A rolling snapshot of 40 TB a day

## Problem

The defaults ask for one snapshot a day: 463 MB/s at 40 TB, beside log compaction. The first builder called the restore
read path once per 64 GiB slice, and a 5 GB run projected 30 hours. Reading the code at full size showed far worse:

- Each of 730 slices opened all 200,000 files of the previous snapshot, and decoded 144 log manifests again.
- All 47 TB went through the local disk.
- One process read the whole result back at the end, and a restart repeated that.
- A build that was interrupted after the next interval had begun started over at a later time.
- One damaged leftover file failed every attempt at that time.

## Reading the input

Only the last option was built.

| Option | Outcome |
|---|---|
| Reuse the files of the previous snapshot that no log touches | Payments touch every file, and deletion by directory would need reference counts. |
| Slices small enough to sort in memory | Manifests give only each file's first and last key, so they cannot bound a slice's size. |
| **Merge the sorted files directly from storage** | Memory depends on how many files overlap, not on the slice. Above 256, the smallest are first merged on disk. |

`backup compact --snapshot` on a 9.9 GB snapshot and 144 logs of 1.7 GB, alternating, on an 8-core cloud VM with MinIO
on its tmpfs. The VM became faster during the series.

| Builder | Seconds | CPU seconds |
|---|---|---|
| Sort, then read back (0.1.0) | 61.3, 53.3, 48.0 | 214, 191, 194 |
| Merge from storage | 33.8, 33.6, 32.8 | 143, 146, 143 |

This input is one slice of the old builder and fits in the page cache, so none of the first three problems shows in it.
MinIO took a third of the machine, and zstd a sixth. At 70 MB per CPU-second, 40 TB needs almost 7 cores all day: **no
optimization makes one compactor enough**.

## Sharing the work

| Option | Outcome |
|---|---|
| The elected compactor hands out slices | Needs a service, timeouts and reassignment. Not built. |
| Slice number modulo the live compactors | Needs membership, and a slow compactor delays the end. Not built. |
| **Each takes slices in random order, and skips those that storage has** | No coordination. Resuming after a kill is the same code. Some slices are built twice. |

A finished slice is recorded as a *part*, a small manifest in the existing format. In a simulation with 4,000 slices and
8 threads each, 2, 4 and 8 compactors duplicate 1%, 4% and 8% of the work. Measured with concurrent commands on one VM,
one run each:

| Slices | Each process | 1 process | 2 | 3 | 4 |
|---|---|---|---|---|---|
| 35 | 2 cores, 2 threads | 70 s | 55 s | 47 s | |
| 450 | 1 core, 1 thread, 100 MB heap | 207 s | 122 s | | 77 s |

With few slices, duplicates cost most of the gain, but such a snapshot is quick anyway. With 450, four processes built
about 7% twice. Each process also pays for its own JIT compilation.

## A wrong argument

The merge first read snapshot and log files through one filter without a lower time bound. The argument was that a log
holds every version of its interval, so a put from before the previous snapshot comes with the delete that followed it.
A later change skipped log *files* that end before that snapshot. A file boundary can fall between the versions of one
key, so the delete was skipped, the put was read, and **the new snapshot brought the key back** while `verify` passed.

Every fault test and a run on a real cluster missed it, because it needs a file with no later version. An independent
audit found it before any release. Logs are now filtered by the previous snapshot's time, as in a restore.

## Base snapshots

The agent runs two scans only if it gets two ranges, and the request coalesced adjacent regions. Sending them separately
raised one contiguous range of 3 GB from 165, 182, 183 MB/s to 280, 313, 342 MB/s.

The default limit of 50 MB/s stays: it adds 1 to 2 ms to the median commit and 11 to 41 ms to p99, against 5 to 7 ms and
49 to 122 ms without a limit. Both include the cost of the task's log. The runs are in the
[performance page](performance-0.4.0.md#compaction-and-snapshots).

## Known limits

- Nothing ran beyond 12 GB, or against AWS S3.
- A manifest is one footer of at most 256 MiB: about 1.2 million files with short keys. A base snapshot has files of
  32 MiB, so it is limited to about 40 TB after compression.
- A compactor builds one task's snapshot at a time.
