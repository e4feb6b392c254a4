# Verification, the latest provable time and real buckets

## A healthy backup was reported as damaged

`backup verify` was one scan of the whole window. After a missing object it read the window again and started over, three
times at most. At the target the scan takes weeks, so retention deletes its oldest snapshot far more often than that. A test
that truncates the window whenever the verifier reads the oldest manifest reproduced it: the third truncation ended in
"manifest is missing".

| Option | Why not |
|---|---|
| Retry more often | Each retry loses all work, so a long verification never ends. |
| Hold retention back with a lease | A reader would need write access, and a dead reader would hold storage. |
| Keep a position, and plan again from each new window | Chosen |

The position is two times and a file count, so it means the same in any window. A failure is damage only if the same
failure occurs again after the window was read again. That needs no retry limit: maintenance deletes an object only after
the window has stopped naming it.

The same position gives the progress file and the compactor's verified time. The steps read single files, and the reads
overlap across steps. A barrier after each log would idle the cores, because one of 50 shards has only a few files of a log.

## Several machines

A full read is bound by decompression and by the network, and its files are independent. So shards divide the files by
their index in the manifest, and need no coordination. Using a cluster's restore workers was the alternative; it would
require a cluster to verify a backup whose cluster may be gone. Dividing by key range would make every shard open the files
at its boundaries, and depends on the distribution of keys.

My first version gave the uncompacted log to one shard. That is wrong if the shards start on both sides of a compaction: the
early shards skip the segments, and the late one reads only its share of the new log. Every shard now reads the segments.

The structural mode costs one manifest and one listing for each log, and one listing request for 1,000 files of a snapshot.
For 5,000 logs at 16 in parallel and 0.2 s each that is about a minute, and a snapshot of 1.2 million files takes 1,200
sequential requests, about 2 to 4 minutes. These two figures are computed, not measured.

The compactor reads each new object once and repeats only the structural check. Reading everything in a cycle would make its
work follow the size of the backup: 350 TB in 35 days is 116 MB/s more.

## The checksum from the same read

The command read the last snapshot and its log twice: once file by file, and again through the sort of `export`, to compute the checksum. Passing the first read into that sort would
have needed disk space for the whole state. The merge that builds a snapshot needs none, so it now verifies that last part, in parallel key slices. It meets damage in key order, so
after a failure the ordinary steps run too, and name the earliest.

These runs alternated on a backup of 6.1 GB, with threads for 4 cores on a heavily loaded machine.

| | GB read | CPU-seconds | Seconds |
|---|---|---|---|
| Two reads | 12.2 | 78, 84, 97 | 48, 63, 88 |
| One | 6.1 | 41, 44, 51 | 30, 28, 40 |

The merge keeps the manifest entries of that part in the heap, as the compactor does. A merge cannot be divided by file or resumed, so `--shard` and `--progress-file` still give no checksum.

## The latest provable time

The search read the data of every view: each snapshot with all the log after it, and the base snapshot with the segments. The
restore then read it again. The test backup has five snapshots of 2 MB and one missing segment.

| | Bytes read | Relative to an ordinary export |
|---|---|---|
| Before | 24.5 MB | 12.1 |
| Footers only, and only the newest intact snapshot | 2.35 MB | 1.16 |

The rest is footers, which are large beside these small files. An older snapshot needs a superset of the log, so it can help
only if the newer snapshot is itself damaged. The original segments can help only if the damage is in a compacted log.

Footers cannot show a damaged block. The ordinary read finds it, and the search continues with a lower bound or without that
snapshot. The fallback window has to be pinned: the usual retry with the stored window would lead back to the damage.

## Real buckets

- **Ceph.** RGW 16.2.15 failed two of the seven contract tests: it accepted none of 120 replacements with a quoted ETag. Without
  the quotes it passes, as MinIO does. Amazon S3 is [reported](https://github.com/versity/versitygw/pull/1715) to accept both, so
  there is no switch. A run of 7,438 payments with a killed owner and a compaction restored exactly. The gateway needs
  `ms_mon_client_mode = crc` in a cluster without authentication; without it, it waits silently.
- **`SlowDown` for one key** arrives inside a successful response. It had no cause that the retry policy could recognize.
- **Delete markers.** The log leaves 13 million a day. A `start-after` position is not enough, because a listing passes over
  markers until it has found a page of objects, and only a prefix ends it. One minute's prefix has about 9,000. A cursor in the
  window was the first plan; the previous log's replay state already names where the last deletion ended, so nothing new is
  stored. A read of a log with a gap still lists all of `log/`, because a late upload of any age may fill the gap.
