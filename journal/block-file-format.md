# The block file format

## Problem

Segments, snapshot files, compacted files, two kinds of manifest and the window all need checksums and a version. All
but the window need encryption that also hides range bounds. A restore has 8 µs of CPU per record, and reads up to 13
million segments per day of log.

## Decisions

Only the figures in the second table were measured. The other alternatives were rejected on paper.

| Decision | Alternative | Reason |
|---|---|---|
| One format, with a typed footer. A manifest is a file without records. | JSON manifests | One parser to fuzz, and encrypted range bounds at no extra cost |
| The proof data is in the segment's footer | A separate metadata object | One PUT per flush and one GET per restored segment. Data and watermark cannot be separated by a failure. |
| Self-contained records with a fixed 14-byte header | Varints and prefix-compressed keys | A record is compared in place and moved with one array copy. The same bytes serve as block, sort run and network page. zstd removes the redundancy. |
| CRC outside the encryption | The AEAD tag alone | With the tag alone, a flipped bit looks like a wrong key, and the exit status would be a guess. |
| CRC and associated data cover a random file ID and the offset | Cover the object name | Frames cannot be moved, and a manifest pins a file's content, but a bucket can still be copied under another prefix. |
| Log names start with the closed timestamp, in one directory per minute | Names by node and sequence | A reader lists lazily and stops when its time is proven. A directory has at most 9,000 entries at 300 nodes, which bounds the sort in a `file://` listing. |
| The SDK never retries | Standard retries | A retried conditional PUT can answer 412 to a write that landed. Reads are retried above the SDK, one listing page at a time. |

On 800,000 ledger records (three runs, 32-core machine at load average 25):

| | Per record |
|---|---|
| Encoded size | 218 bytes |
| After zstd level 1 | 142 bytes |
| Compression | 0.50, 0.66, 0.61 µs |
| Decompression | 0.26, 0.29, 0.17 µs |

`backup verify` of 100M records in 37,501 objects took 6.8 s and 57 CPU-seconds from the page cache: 0.57 µs per record,
including the replay of footers for 600,000 regions.

## What the tests found

- Every single-bit change at each byte, and every truncation from either end, of a clear and an encrypted file is
  reported as damage (`BlockFileTest`).
- `StoredFormatTest` also replaces each object of a real backup by other, intact objects. That found one bug: an
  encrypted file in place of the window, which is always in clear, gave "pass its keyset" and exit status 1 instead of 3.
- Jazzer found nothing in one minute per target: 612,392 runs on block files, 1,506,503 on checkpoints and 1,486,668 on
  footer replay. The targets compute valid checksums around the input, or nearly every mutation would stop at the CRC.
  The checkpoint run reached only 89 coverage points, so it is the weakest evidence of the three.

## Cases found by reasoning

- A stream opens at its changelog's truncation point, so a segment can hold a put from before the snapshot while the
  later delete was in another group's truncated log. Replaying it would resurrect the key. Log records at or before the
  snapshot are dropped (`ignoresLogRecordFromBeforeTheSnapshot`).
- A group that holds none of a task's ranges does not hold the checkpoint, so its upload can land after compaction has
  passed that name. If a region then moves in, the stream has a hole for a reader that lists from the compacted
  position. Such a reader lists again from the start before it reports damage.
