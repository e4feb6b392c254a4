# SST files outside the Raft log

## Problem

A restore of a snapshot cost about 40 CPU-seconds for each GB of keys and values, and copying the same bytes to three replicas costs 2. Every SST file was
inside a Raft entry. That limited it to 4 MB of rows, so a full group got [38,000 files](restored-file-count.md), and each byte was copied into a
command, a batch, an append and an envelope. The goal was 8 CPU-s/GB, and 15 with a log of a third of the snapshot's size.
**Both goals are missed.** The cost fell by a quarter, to 26.

## The protocol

The difficult case is a replica that lacks a file: one that was down, is slow or new, or replays its log after a power loss.

| Option | Verdict |
|---|---|
| A quorum syncs the file, and a replica that lacks it fetches it when it applies the entry | The quorum of the entry and that of the file can differ. A leader can then hold a committed entry without its file, and its apply thread waits for a peer. Peers could not delete a file with their own log. The model finds a replay without the file at once. |
| A lagging replica builds the file again from the bucket | A move has no bucket, and the backup can be gone before the replica returns. |
| Parts of a file in ordinary entries | It keeps every copy, and puts partial files into Raft snapshots. |
| **A replica appends an entry only once it has synced the file** | The file is part of the entry, so Raft's own argument covers elections, membership changes and the rejoin rule. Files are deleted with the log's prefix, as before. |

The transfer before the proposal is then only a prefetch, and the staging directory only a cache. No timer or quorum count is needed for safety.
The recipient always pulls, so the prefetch and a follower's catch-up are one mechanism, and a download can resume from another node.
The builder sends to the replicas directly, so a slice that another node has stolen, or a move, no longer passes through the leader.

`attached-files.pml` checks this in 24,228 states. It reports a violation if a follower appends without the file, and also if it acknowledges
before the link's directory is synced. It has one entry and no terms or membership changes, and checks no liveness. `FileEntryTest` covers catch-up,
replay, an empty disk and damaged files on real replicas.

Two hazards appeared while the code was written:

- A batch has its leader's epoch ID, and the transfer can outlast a term. The proposal now fails if the term has changed meanwhile.
- The engine told an invalid file, which every replica rejects, from local damage by comparing it with the entry's bytes. Without those bytes, one
  replica would have rejected a command alone and diverged. Every rejection now first compares the file's CRC-32C with the command's.

## Measurements

An otherwise idle VM with 32 cores ran release 0.6.0 and commit a9b92831 alternately. Everything was on tmpfs.

```sh
G="--storage file:///dev/shm/b --task t --start-ts 2027-01-08T02:00:00Z --parts 8"
tidemark bench generate-snapshot $G --keys 64000000 --part 0      # and parts 1 to 7
tidemark bench generate-backup $G --duration 56s --seed 7
tidemark cluster up --directory C --nodes 3 --coordinators 1 --compactors 0 --metadata-servers 1 --placement-servers 1 \
    --no-object-store --jvm-option node:-Xmx8g --jvm-option node:-XX:ActiveProcessorCount=8    # a new one for each restore
tidemark restore --storage file:///dev/shm/b --task t --cluster C/cluster.toml --to 2027-01-08T02:00:00.010Z    # and --to latest
```

| | CPU-s/GB before | After | Seconds before | After |
|---|---|---|---|---|
| Snapshot, 13.4 GB | 47.8, 35.5, 35.4 | 27.5, 26.5, 25.6 | 43.0, 22.7, 25.0 | 19.9, 18.7, 17.4 |
| With the log, 17.5 GB | 36.7, 36.1, 32.4 | 26.3, 26.4, 26.1 | 31.9, 30.4, 27.1 | 22.3, 21.8, 22.1 |

The other figures are from four cores of a shared machine, with a snapshot of 3.34 GB and heaps of 2 GB. The load average was 45 to 330, and equal runs
differ by 15%, so only large differences count.

| Build | CPU-s/GB | Bytes on a replica |
|---|---|---|
| Files inside entries | 37.4, 38.4, 42.9, 38.0 | |
| Outside, in chunks of 1 MiB | 31.7, 32.7 (the second with a profiler) | |
| **Chunks of 4 MiB, written from gRPC's buffers** | 27.0, 27.0, 29.0, 27.6 | 2.14 GB |
| The same with LZ4 instead of zstd; one run | 38.6 | 2.85 GB |
| The same without compression; one run | 36.9 | 3.57 GB |

The last two runs coincided with a rise of the load, so they show only that neither is a clear gain. Both need more disk and network, which are
the limits of real machines.

### What remains

A profile of the nodes with chunks of 1 MiB, in CPU-s/GB. The command adds 2.2.

| Work | CPU-s/GB |
|---|---|
| Building SST files; of that zstd | 7.2; 4.3 |
| The JIT compiler | 4.7 |
| Netty, gRPC and TCP | 4.7 |
| Staging: four writes and three reads of each file in memory | 3.8 |
| Decoding, merging and hashing the portable blocks | 2.8 |
| Checking every block on three replicas | 1.0 |
| Raft | 0.4 |
| The rest | 3.0 |

With the log, its scan and sort took 2.5 for each GB of the whole backup, and compressing the exchanged pages 0.4. A snapshot was already
[not sorted](snapshot-restore.md), and the loader has no object for each row. Nothing here is a single large cause: 8 CPU-s/GB needs
[prepared images](restore-images.md), and also a transfer by `sendfile`, which gRPC cannot do, and which would need its own port, TLS and identity checks.

### A slow link

With all processes behind one token bucket of 50 Mbit/s, as in an [earlier failure](bug-restore-over-slow-link.md), a restore of 2M records took 106 s and sent 595 MB, in one run
without a repetition. The earlier design had taken 126 s and 716 MB for as many records.

## Moves

A move uses the same transfer. After the restore above, six regions of 67 MB were moved to a group that had no file in their way, and then back onto their own
range tombstones. The figures are the nodes' CPU-seconds for each move less their idle rate, in two alternating runs without other writes.

| | Inside entries | Outside |
|---|---|---|
| The files fit into the last level | 1.67, 1.53 | 1.41, 1.14 |
| They overlap older files | 3.77, 4.30 | 3.54, 2.76 |
| Of the latter, RocksDB's threads | 1.80, 2.32 | 2.12, 1.72 |

A cluster that has taken writes is [like the second row or worse](moves-as-files.md#why-files-are-still-rewritten), so **the goal of 2.5 is missed**.
Larger files did not reduce the compaction. The setup that measured 6.7 was not repeated. A move takes about 0.4 s longer, because building, sending and the
budget's pause overlap less.

## Costs

- A file is built in memory outside the heap, up to a quarter of the heap's size for all loaders. `SstFileWriter` would evict a file on disk from the page cache.
- The apply thread checks a whole file at once, so a group's other ranges wait for tens of milliseconds instead of a few.
- If a quorum needs a follower that lacks a file, commits wait for that download.
- A damaged file of an unapplied entry is found at its replay, no longer at the start.
- Files inside entries remain for protocol version 3, and for logs that contain them.

## Wrong guesses

- That warm-up was a third of the cost, and would vanish with a larger input. Four times the input cost the same for each GB, although on eight times the cores.
  That run was not profiled. Fresh memory pages of a VM, for tmpfs and the heaps, are a suspect.
- That the calls for chunks caused the time in HTTP/2 headers. With a quarter of the calls it hardly changed.

## Not measured

Real disks and networks, TLS, encryption, large values, and a real power loss.
