# Steps that grew faster than the backup

A reading of the code found steps that are harmless at 1 TB, slow at 40 TB and impossible at 400 TB. [`LargeManifests`](../tests/benchmarks/large-manifests/LargeManifests.java) generates the manifests without their files:
one file for each 32 MB of a base snapshot, and logs of 30% of its size. Each figure is one run on four cores of an overloaded machine, with 4 GiB of heap. "Before" is commit 605af26a, and was not run at 400 TB.

| Step | Size | Before | After |
|---|---|---|---|
| The owner builds the manifest | 40 TB | 18 s, 15,860 reads | 7 s, 2,373 reads |
| | 120 TB | 110 s, 142,818 reads | 26 s, 7,311 reads |
| | 400 TB | | 75 s, 24,399 reads |
| Opening the state, and its heap | 40 TB | 2.7 s, 766 MB | 3.3 s, 40 MB |
| | 120 TB | 6.4 s, 2,296 MB | 14.5 s, 54 MB |
| | 400 TB | | 21 s, 96 MB |
| Selecting the files of one slice | 40 TB | 189 ms | 10 ms |
| | 120 TB | 868 ms | 39 ms |
| | 400 TB | | 61 ms |

- **The manifest is an external merge sort.** The owner had read all parts again for each 100,000 files. Skipping parts by their first key would not help, because each part has files of every group.
  The owner has no disk, so the sorted runs are objects that are named like pages, and the compactor's cleanup of the parts deletes them. A snapshot of up to 100,000 files stores none.
- **A reader keeps no list of a snapshot's files.** Each slice reads the pages that it overlaps. The manifests of logs have no pages, so their entries stay in the heap, compressed in chunks of 16. A compactor keeps the entries of a new snapshot in the same way.
- **A slice grows with the number of logs** above 256, because it reads a footer and a partial block of each.
- **A new owner keeps 24 bytes for each listed file** instead of about 140: the UUID of its name, and its size. This is arithmetic.

The benchmark found a defect that the reading had missed: 400 TB gave no more slices than 40 TB. The bounded set of key samples merged neighbors by count. With keys in order, the first samples doubled at each reduction,
until one stood for most of the snapshot. It now merges by size. The figures above precede that change.

## What remains

The inventory of one snapshot, a copy's listing of one directory, and a restore's list of deferred files are still linear in the heap. By arithmetic each takes 2 to 12 GB at 400 TB.
