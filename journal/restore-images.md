# Ingestible images of a snapshot: measured, not built

## Problem

With [files outside the log](files-outside-the-log.md), decoding the portable files and building SST files is still 10 of a restore's 26 CPU-s/GB.
A compactor could do that once, and store the SST files next to the snapshot.

## Measurements

An uncommitted patch saved each slice's SST files and checksums during one restore, and sent the saved files in the next. It had the real transfer, Raft and ingestion, but
no authentication, and no log to merge. The snapshot had 3.34 GB, on four cores of a machine at a load average of 260 to 370.

| | CPU-s/GB | Seconds | Bucket |
|---|---|---|---|
| Portable files, one run between the two below | 27.6 | 31.7 | 2,085 MiB |
| Saved files | 24.2, 23.0 | 32.2, 36.0 | 2,143 MiB more |

Slice bounds vary between restores, so about a third of the slices of the first run were built after all. The profile attributes 3 CPU-s/GB to them, which leaves **about 21**.
The times say nothing, because the machine was saturated. An earlier prototype in one process, without RPC, Raft or three JIT compilers, needed 2.8 CPU-s/GB, and 11 to build the image.

## Decision

The portable files remain the only design. An image saves about a quarter of a restore's CPU time, and costs more than that saving for every snapshot, whether or not it is
restored. It adds one snapshot to the bucket. At 40 TB the bucket's bandwidth and the CPU time are about equal limits, so a restore would get little shorter. Images become worth building once
the transfer is near a plain copy, or for a bucket well above 35 GB/s.

## The design, for then

- **Building.** An adapter offers an image builder with a format name. The compactor passes it each file of a new snapshot, reads the result back, and compares its
  state checksum with that of the portable file. A list of the images, with the ID of each portable file, is published after the snapshot, and retired with the next one.
- **Reading.** An image is stored in the frames of a block file, so it is authenticated before RocksDB parses it. The proof still reads the portable footers. Any fault of an image falls back to
  its portable file, which is safe because nothing is proposed before a file is complete.
- **Bounds.** Balancing must cut at the bounds of images. A partial range, a target with its own splits and an added prefix use the portable files.
- **The log** touches nearly every file. Its newest versions become a second file above the image, with deletes, which `IngestFile` cannot yet express. It must be ingested after the image,
  also when a slice is repeated or a canceled load arrives late. Today ingesting a file again is harmless, and this ordering is the main risk.
- **The checksum** needs the hash of each value that the log replaces. A table of 16 bytes for each key would give it without decoding, for a tenth more bytes. A scan of one replica costs 3.7 CPU-s/GB.
- **Copies, verification and Object Lock** must each either carry images or ignore them.
