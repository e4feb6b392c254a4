# Export, changes and copy without redundant work

## Problem

The commands that read a whole backup cost 5 to 24 times the sum of the steps that they need, such as decoding zstd and printing JSON. At those rates an export of 40 TB takes 35 hours on 8 cores.
The figures are CPU-seconds for each GB of keys and values in release 0.6.0, on five cores of a shared machine.

| Command | Cost | Limit | Goal | Profile |
|---|---|---|---|---|
| `export` | 25–30 | 2.4 | 6 | JSON 53%, and a sort of the already sorted snapshot 16% |
| `backup changes` | 27–30 | 4 | 10 | The JIT compiler 26%, JSON 23%, the sort 12%; one thread prints |
| `backup copy` of a log | 22 | 0.9 | 5 | It ended with a full verification, of which the sort is 36% |
| `backup compact` | 31–34 | 6.4 | 16 | zstd 23%, the JIT compiler 20%, the sort 14% |

**All four goals are missed.** Only the export clearly became cheaper.

## Changes

Commit 3780936e:

- **One JSON generator for each page.** Each line had its own call of the mapper, with strings for its fields. The text is the same.
- **A sort by time on the encoded records.** `backup changes` decoded every record into an object to put its timestamp before its key. It now sorts the ranks and offsets as longs, and copies the bytes.
- **A copy is verified without the sort.** It still reads every block and proves the log. The sort only compares duplicate copies of a version, which `backup verify` still does.

Commit 53344183 **streams a large export** from the merge of the snapshot and the compacted logs, as `backup verify` already did. Only the uncompacted segments are sorted on local disk.
The price is that damage can now be found after some output, and the command then fails. So a state under 64 MiB is still checked whole before any output.
So is `--to latest-provable`, because damage lowers that time.

Each change had a single run on a shared, saturated machine, with 1.67 GB of snapshot and 1.48 GB of log. The figures are CPU-seconds with the JVM's start, and the outputs were byte-identical.

| Command | 0.6.0 | Then |
|---|---|---|
| `export` | 58 | 43 with the generator; 21 with the streamed merge as well |
| `backup changes` | 60 | 49 with the generator and the sort on encoded records |
| `backup copy` | 43 | 38 without the sort |

The JIT compiler was 24 to 33% of every profile at that size. ParallelGC gained nothing. The rest of the copy is mostly parsing and proving footers.

## On an idle machine

Release 0.6.0 and commit d9e3a4d8 alternated on an otherwise idle machine with 32 cores, with `tests/system/measure-bulk-paths bin/tidemark /dev/shm/bulk 16`: 3.34 GB of snapshot and 2.96 GB of log.
The digests of both exports and of the changes were equal in all six runs. The virtual CPUs waited for the host for 127–247 s in a run of 0.6.0 and 16–50 s in one of d9e3a4d8, so the times are noisy.

| Command | CPU-s before | After | Seconds before | After | Median CPU-s/GB |
|---|---|---|---|---|---|
| `export` of the snapshot | 103, 76, 86 | 36, 32, 37 | 20.0, 14.4, 34.3 | 21.1, 17.6, 19.9 | 25.7 to 10.9 |
| `backup changes` | 66, 64, 85 | 69, 53, 64 | 32.1, 31.8, 40.3 | 34.8, 20.7, 25.3 | 22.2 to 21.5 |
| `backup copy` | 51, 49, 52 | 50, 40, 46 | 10.4, 9.8, 11.2 | 10.4, 6.9, 9.0 | 17.1 to 15.6 |
| `backup compact` | 79, 88, 68 | 92, 62, 88 | 19.6, 21.6, 15.9 | 22.5, 14.5, 21.2 | 26.8 to 29.8 |
| `export` of the compacted log | 43, 47, 38 | 22, 17, 23 | 8.3, 9.7, 7.5 | 12.9, 10.0, 13.1 | 14.5 to 7.4 |

- **The gain of `backup changes` did not repeat:** its 3% is within the spread. That of the copy, 8%, is about as large as the spread. The two commits did not change compaction.
- **The streamed export saves CPU time but no time,** and that of the compacted log is slower in every run. It keeps under two cores busy, where the sort kept five. It merges one slice at a time,
  which is the probable cause; no profile was taken.
- The summary line of the copy, with its counts of objects and bytes, differed in one of the six runs. The export of that copy had the same digest as the others. The line was not kept, so the cause is unknown.

## Not built

- Dividing `backup copy` among machines, and its progress estimate.
- A faster `backup verify` of the log, and a faster base snapshot.
