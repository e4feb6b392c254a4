# MinIO's scanner sets the stall of a versioned bucket

## Problem
A versioned MinIO [stalled the checkpoint](bug-checkpoint-versions-accumulate.md) for 4 to 47 s about every 15 minutes, while it deleted thousands of versions. The target is a lag of 3 s at most.

## Options
| Option | Defect |
|---|---|
| The owner deletes old versions | It would need the right to delete versions, which ends their protection |
| Publish more slowly on versioned buckets | The stall shrinks only in proportion, and the lag grows always |
| Rotate between several names | A new format, and the same versions to delete |
| **Make MinIO scan more often** | It costs CPU time and disk reads that grow with the bucket |

The period looked like 16 cycles of MinIO's scanner, whose cycle is a minute. `MINIO_SCANNER_SPEED=fastest` is the only setting with a shorter one, of a second. It also removes the scanner's pauses.

## Measurement
Two MinIO RELEASE.2025-01-20 servers, each with four drives in memory and the lifecycle rules of `cluster up`, ran side by side on four cores that builds and benchmarks often saturated.
A script stood in for the task. Every 250 ms it wrote one new object, and overwrote two others, as the checkpoint and its mirror. The latency is that of all three PUTs.

| Scanner | Duration | Versions deleted | Largest metadata file | Highest latency | MinIO's cores |
|---|---|---|---|---|---|
| Default | 14 minutes | Once, after 12 minutes | 2.4 MB | **68.5 s** | 0.19 |
| `fastest` | 65 minutes | About every 16 s | 0.08 MB | **0.42 s** | 0.10 |

The first server was stopped after its stall, because it disturbed other measurements. The faster scanner used less CPU time, because each PUT rewrites the metadata of all versions.

## Decision
`cluster up` sets the variable for a distributed MinIO, unless the operator has. The manual tells others to.

## Limits
- No real task ran, and the bucket reached only 15,600 objects. A cycle of a large bucket on real disks takes longer than a second, and lets more versions accumulate.
- Nothing changes for Amazon S3. Under a 30-day lock, one name still has about 1.3 million versions at a 160 ms interval, by arithmetic: one for each 10 s of the 30 days, and all of the last two days.
  Only a longer flush interval lowers that.
