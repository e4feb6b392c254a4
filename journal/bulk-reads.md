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

**All four goals are missed** at 3 GB, with the JVM's start. Export, changes and copy became cheaper and faster; compaction did not.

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

## The second round

The streamed export was slow because one thread decoded every block, merged, and converted each page from a string back to UTF-8.

| Change | What the profile had shown |
|---|---|
| **Blocks are decoded ahead on other threads,** in proportion to each input's size. One thread merges, and another writes. | zstd was 12% of the samples, and the largest part of the serial thread |
| **Lines are built as UTF-8 from the encoded records,** eight bytes at a time, and written as bytes. `kv scan` uses the same class. | Jackson's generator, the UTF-8 check, the objects and the string took 33% of an export. The replacement takes 10%, and the new checksum 4%. |
| **`backup changes` formats pages in parallel.** | 37% of its samples were on the main thread, and now 13% |
| **A copy decodes each block once instead of twice.** A listed file is decoded before its upload and compared afterward. A segment is authenticated before, and decoded by the proof afterward. | zstd was 18% |

Merging several key slices at once was not built. Each slice reads a footer and a partial block of every log, which is 50 MB for 267 logs, and its output would wait in the heap.

A segment whose checksums are right and whose content cannot be decompressed now reaches the copy. The proof still refuses it. Only a faulty writer, or a forger of an unencrypted backup, can make one.

Release 0.6.0 and commit e5d15c89 alternated on an idle machine, with the same inputs as above. Three commands ran at once. All digests were equal.

| Command | CPU-s before | After | Seconds before | After |
|---|---|---|---|---|
| `export` of the snapshot | 98, 84, 78 | 25, 26, 27 | 21.1, 19.3, 18.7 | 13.9, 14.5, 15.5 |
| `backup changes` | 86, 76, 76 | 52, 45, 53 | 40.3, 40.1, 43.9 | 19.7, 16.0, 18.2 |
| `backup copy` | 68, 53, 49 | 35, 31, 35 | 13.1, 12.0, 11.4 | 6.8, 5.8, 6.6 |
| `backup compact` | 68, 68, 80 | 62, 71, 72 | 16.3, 16.3, 19.4 | 14.9, 16.7, 17.4 |
| `export` of the compacted log | 37, 41, 47 | 21, 18, 20 | 7.1, 7.5, 8.9 | 5.0, 4.5, 4.8 |
| `backup verify` of the snapshot | 17, 18, 18 | 16, 18, 17 | 3.4, 3.8, 3.7 | 3.3, 3.8, 3.4 |
| `export` of a prefix | 2.9, 3.2, 4.2 | 2.9, 3.6, 3.5 | 1.2, 1.3, 1.8 | 1.2, 1.4, 1.5 |

The export of the snapshot still kept under two cores busy, and I suspected the hand-offs between its threads. Commit 90920666 hands over eight pages at once, which gained 13% in time. But the limit was the benchmark's pipe:
`dd` needs 6.5 s for as many bytes through it. These are seconds on the idle machine, alternately:

| Output | e5d15c89 | 90920666 |
|---|---|---|
| A pipe | 9.2, 9.1, 9.9 | 10.0, 8.8, 10.3 |
| A file on tmpfs | 6.0, 6.2, 6.5 | 5.5, 5.3, 5.2 |
| `/dev/null` | 6.3, 5.5, 5.7 | 4.8, 4.8, 4.5 |

### The compiler is the largest item

With 1.5 GB, the JIT compiler is 27 to 37% of each profile: 3 CPU-seconds of an export and 9 of `backup changes`. It does not grow with the input. I tried JVM options on `backup verify` of that log, twice each, on a shared machine.

| Option | CPU-s | Verdict |
|---|---|---|
| None | 27, 26 | |
| ParallelGC | 26, 27 | No gain |
| Twenty times the thresholds of the second compiler | 27, 30 | No gain |
| Only the first compiler | 20, 20 | It would slow a long run |
| `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` | 22, 22 | It halves the compiler's time, but the rest of an export took 10% longer. That wins the benchmark and loses at a terabyte, so it is not used. |

### Paths that were left alone

| Path | CPU-s/GB | Why |
|---|---|---|
| Base snapshot | 16 in a new process, then 12.3 | RocksDB's iterator is 38% and zstd 25%. The `Change` objects and their copy are under 8%, so removing them would not pay for a second interface. |
| `kv checksum` | 6.8–8.1 | RocksDB's iterator is 71%, and the objects about 6% |
| Compaction | 14–18 in a warm process | Two passes of zstd are a third, and no other item exceeds 8% |

These ran with 1.67 GB on three nodes and four shared cores.

At 1 TB on 156 machines, one slow machine scanned its group alone for the last 220 of 480 s. A snapshot page is right on any replica whose watermark has passed, so the followers could share that scan. That is not built.

## Dividing the work among machines

**`export` and `backup verify` take key ranges from `backup split`.** A `--shard` that computed its own range would be shorter to type. But a snapshot that appears between two machines' starts
would give them different bounds, and the keys in between would silently be in no shard.

**`backup copy --shard` divides the files by a hash of their names,** which does not depend on the window. The round that publishes must not read everything again, so each shard stores a receipt beside each manifest.
An option that told the last round to trust the shards was simpler, but a forgotten shard would then have weakened the check. A receipt is not authenticated: whoever can forge one can also damage a file after its check.
