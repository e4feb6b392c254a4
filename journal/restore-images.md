# Ingestible images of a snapshot

## Problem

With [files outside the log](files-outside-the-log.md), a restore cost 26 CPU-s/GB against a goal of 8. Decoding the portable files and building SST files is
half of that, and [is at its floor](restore-transfer.md). A compactor can do that work once, and store the SST files beside the snapshot.

An earlier uncommitted patch had saved a restore's files and sent them again. It gained a quarter, on a saturated machine, and left the log as the open question.
Every real restore has a log, and evenly spread writes touch every file.

## How the log meets an image

Ingesting a file again must stay harmless, because slices are repeated and canceled loads arrive late.

| Option | Verdict |
|---|---|
| A second entry with the log's versions and deletes | A late image lands above it and revives deleted keys. So does an image whose second entry never came, if the next attempt starts from a newer snapshot that no longer has the delete. |
| The same with a token for each range, which erases it and rejects earlier loads | Correct, but adds replicated state |
| The changes first, and the image behind them | RocksDB then reserves its last level, and never compacts it. |
| Rebuild only the blocks that the log touches | A block has 75 rows, so a log of 2% touches three quarters of them. |
| **One entry that names the image and contains the changes** | Atomic, so every key is absent or final after every entry. It needs no new state, and limits the changes to about 4 MB. |

Each replica writes the changes to a small SST file. Its queue ingests a batch of images and then their overlays, so that the number of ingestions only doubles.

The state checksum needs the pairs that the changes replace. A stored table of hashes would add a tenth to the image, and by calculation one full-size restore in
4,000 would print a wrong checksum from a collision of 64-bit key hashes. The node seeks the changed keys in the image instead. That is exact and free for a small log, and
costs about 2 CPU-s/GB once the log touches most blocks.

## The rest of the design

- **An image belongs to a key range of the snapshot**, not to a portable file, so a base snapshot whose files span the key space has images too.
- **It is stored as the records of an ordinary block file.** Checksums, encryption and key rotation needed no new code.
- **Nothing names the images.** Each finished slice of the build has a list, and a restore uses whichever lists it can read. That one rule gives resumption, several builders,
  deletion without a grace period, and the fallback for damage. A list names its incarnation and manifest, so it cannot be moved to another snapshot.
- **Balancing is unchanged.** Regions and slices end only at key samples, so the command moves every sample to the start of its image.

## Measurements

`tests/system/measure-restore PROGRAM /dev/shm/r 64 CASE...` on an otherwise idle VM with 32 virtual cores: 13.4 GB, three nodes. Releases alternated. The host
took CPU time from the first runs.

| | CPU-s/GB | Seconds |
|---|---|---|
| Release 0.6.0 | 48.4, 42.5, 37.7 | 43.8, 31.4, 25.0 |
| Portable files, commit 353aa76b | 32.9, 31.2, 27.0 | 27.4, 21.0, 17.6 |
| Images, the same commit | 16.1, 17.3, 16.1 | 14.7, 14.5, 13.0 |
| Building the images; one run | 20.9 | 19.5 |

**The goal of 8 is missed by half.** [What remains](restore-transfer.md#what-remains) is the copy itself and the warm-up of new processes.
The images had 8,641 MiB, and the portable files 8,261.

### The share of the log

A snapshot of 1.67 GB on four cores of a shared machine, one run each, until the nodes were idle. An uncommitted patch lifted the limits on the changes.
About 30 CPU-seconds of each figure are warm-up.

| Log, as a share of the snapshot | Images, CPU-s | Portable files, CPU-s | Disk space, MiB |
|---|---|---|---|
| 8% | 51.2 | 55.5 | 3,762; 3,435 |
| 34% | 78.0 | 60.5 | 4,662; 3,774 |

With a large log, three replicas each build the overlay, and then RocksDB compacts it into the image, because a level may have only a tenth of the next one's size.
A node therefore uses an image only if the changes have at most a tenth of its bytes. Images of the log's layers would meet the same compaction, and were not built.

Both rows include a mistake. The overlay's builder had inherited zstd's level 1, which makes LZ4 several times slower. With the default level,
building the overlays took 2.0 CPU-seconds instead of 4.4, for a log that was 13% shorter.

## Decision

**The portable files stay the default**, and `maintenance.snapshot_images` turns images on. For 40 TB, by calculation from the figures above:

| | Portable files | With images |
|---|---|---|
| A restore just after a snapshot | 300 core-hours | 180 |
| A restore when the log has a third of the snapshot's size | The same for both | |
| Each snapshot, every 45 hours | 155 core-hours | 230 more |
| Bucket for 35 days at 2:1, peak; the limit is 350 TB | 281 TB | 302 TB |

With evenly spread writes, the log is under a tenth for less than a third of the time between snapshots. The saving is then 3 minutes on 300 nodes of 8 cores, where the bucket needs 13.
Images pay off if most ranges are cold, since the limit applies to each image, and before a planned restore.

## Checks

A cluster built images of its own encrypted base snapshot. Four new nodes restored it while one was killed, with the live cluster's checksum. That was one run, by hand.

## Not measured

The cost of encryption, large values, a real bucket, and keys of which most are cold.
