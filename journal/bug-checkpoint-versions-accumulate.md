# Checkpoint versions accumulate on a versioned MinIO

**Open.** Found by a model that ran `cluster up` with four MinIO servers. `checkpoint.json` had 2,775 versions after 13 minutes, although the manual said that ten are kept.
The lag stayed below 0.7 s, so it looked harmless. A longer run showed that it is not: the checkpoint stalls while MinIO deletes them.

## Measurement
One MinIO RELEASE.2025-01-20 with four drives in memory served two tasks of a one-node cluster for 43 minutes, at 80 writes a second. Everything shared four cores, at times with a build.
A script read `checkpoint.json` every 2 s, so a lag includes the time for which that read waited.

| Bucket | Flush interval | Most versions | Median lag of each minute | Highest lags |
|---|---|---|---|---|
| With the rules of `cluster up` | 250 ms | About 3,700, in a file of 2.9 MB | 0.16 to 0.33 s | 46.6, 6.6 and 3.9 s, in the three minutes in which the versions were deleted |
| Without a rule | 100 ms | 18,200, in a file of 14 MB | 0.10 to 0.46 s | 5.0 s, in the minute of the first deletion |

MinIO deleted the versions every 13 to 16 minutes. The stall of 46.6 s exceeds the promised 30 s; a build was saturating the cores then. Two more peaks, of 4.2 and 7.6 s, came about
two minutes before a deletion. They may be the mirror's turn, which was not recorded. Real disks and a larger bucket, which is scanned less often, were not measured.

## Cause
MinIO applies `NewerNoncurrentVersions` only when its scanner visits the object. It probably holds the object's lock while it deletes thousands of versions from the one file.

The first guess was a limit on the versions of one object. MinIO [introduced one of 10,000](https://github.com/minio/minio/pull/17803) in August 2023 and
[had removed it](https://github.com/minio/docs/pull/1244) by June 2024. The tested release accepted 18,200.

## Options
No fix was attempted. The owner could delete old versions as it goes, but it would need the permission to delete versions, which defeats their purpose, and it would break `--as-of`.
Without the rule, the file that each publish rewrites grows without end. A longer flush interval leaves fewer versions for each scan.

No test shows it, because MinIO decides when it scans, and the first stall came after 14 minutes.

[A faster scanner](minio-scanner.md) later removed the stall.
