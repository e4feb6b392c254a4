# What a node's fixed cost in a restore is made of

## Problem

A restore [scaled at 74%](restore-fixed-cost.md) from 4 to 16 machines. That entry could not say how much of the loss is
warm-up and how much grows with the number of nodes. With a fixed cost F for each node and parallel work W, 80% needs
W ≥ 44 F.

## Method

Nodes were pinned to one core each of one 32-core machine, and read generated backups from MinIO. Three variants ran at the
same time on separate cores, because the same build took 46 to 58 CPU-seconds a node depending on the host's load. Each
figure is the profile of one node in one run unless two are given. Differences under 2 s in a total are noise.

## The loss in CPU time is warm-up

| Nodes | Records a node | CPU-seconds for each 9.4M records |
|---|---|---|
| 16 | 9.4M | 41.5 |
| 4 | 9.4M | 40.6, 38.5 |
| 4 | 37.6M | 29.6 |

The cost follows a node's share, not the node count. The middle row has 13% more live keys and ran without the
page cache eviction below, so about 3 s of a real dependence on the node count could hide in it. The compilers take 6.3 s in
the first row and 2.4 s in the last. The rest is spread over gRPC before it is compiled, first use of heap pages and Raft.
So assigning ranges by locality, to avoid the shuffle, would not close the gap. It was not built.

## What each change gained

"Small" is the target deployment's shape: 300 source nodes, segments of 340 KB and 6.25M records a node. "Large" has 16 source
nodes, segments of 6 MB and 9.4M records a node.

| Change | Input | Before | After | Kept |
|---|---|---|---|---|
| Batches of one worker instead of one source node, which had held under 2 segments on 4 nodes | Small | 45.5 s a node, 29.7 s in the command | 42.0, 22.6; a later run | Yes |
| Requests of up to 8 MiB instead of 2 | Large | | Not measured alone | Yes |
| SST files are built in a memfd | Small | Building 3.2 s; each live byte written 4 times and read once | 2.6 s; written 3 times | Yes |
| Range reads with the SDK's signer and `HttpURLConnection` | Small | 42.0 s, 6.9 of them in the S3 client | 34.9, 1.4 | No; see below |
| `posix_fadvise` evicts each attachment | Small | Attachments 2.7 s | 1.2 to 1.6 s | No. It saves the first use of a VM's pages, which a long restore pays only once. |
| HTTP/2 frames of 256 KiB and reads of 1 MiB | Large | 40.6, 38.5 s | 41.3, 40.8 | No |
| C1 after 30 calls instead of 200 | Small | 46.1 s | 49.6 | No |
| The same, with compiler threads at nice -15 | Small | 54 to 59 s for the other variants | 49.6 | No. It needs root. |
| Restore threads at nice 10 | Small | 42.0 s | 40.9 | No. Shared threads that they start would inherit it. |
| C1 alone | Small | 58.4 s | 49.1 | No. It is [slower once warm](server-warm-up.md). |
| 16 MB heap regions and a 128 MB young generation; the serial collector | Large | 40.6; 38.5 s | 41.2; 42.4 | No |
| Offset-value codes instead of 16-byte prefixes in the merge; three runs of a microbenchmark | 300 inputs | 158–159 ns a record; 283–308 with a 37-byte common prefix | 151–175; 213–230 | No. With 16 inputs, 101–112 ns became 116–143. |

RocksDB's `SstFileWriter` syncs its file and evicts it from the page cache, and its Java API cannot turn that off.
`vmstat` gave it away: 200 MB/s of reads on a machine with 100 GB free.

The AWS SDK takes about 4 ms of CPU time for each of a node's first 2,300 requests. Bypassing its pipeline was the largest
gain, 17%. But the prototype had no retries, proxies, credential refresh, cross-region redirects or S3 Express sessions,
all of which would have to be written a second time. In a recovery of 40 TB a node reads only about 600 segments, because the
rest is compacted, so it would save a few seconds of 15 minutes.

The three kept changes together shorten a restore of 30M to 37M records on one machine by 9%, and leave its CPU time the
same. With 100M records, the difference in time was within the noise.
[Performance](performance-0.4.0.md#restore) has those runs.

## A third series on separate machines

One-core VMs halve the serial stages' share, and 192.6M records gave each core more than twice the previous share. The
prediction was 78% to 84%. **The result was 73%, from one run on 16 VMs**; the allowance for machine time ended there.

- A straight line through both sizes gives 24 CPU-seconds for each node, against 25 before. The local figure had been 14.
- One VM was saturated throughout loading, while most others were 10% to 50% idle. Stealing takes slices from a slow node,
  but it still stores three replicas and serves a page for every slice. Among 16 machines, one is more likely to be slow.
- Leaders stepped down nine times, also while reading, when the links carry no entries. A saturated core delays heartbeats
  even on [their own connection](heartbeat-stream.md).

### The input

The ledger workload costs about 235 µs of CPU time for each write, which the allowance did not cover. `workload bulk` was
written for this.

| Payments of 2,000 accounts | Node µs for each write |
|---|---|
| Random accounts | 140 |
| Adjacent accounts | 95 |
| The same, in a source build with `REPLICA_COUNT` set to 1 | 31 |

On the VMs, clients that wrote to every node reached only 135,000 writes/s, because each payment waited for the slowest one.
Giving each client the ranges of its own machine's node reached 350,000.

## Defects that it exposed

- The first bulk backup took 4 bytes a record instead of 130, because all payees had the same balance and so the same padding. A rehearsal
  showed it in the size of the storage.
- Three of 16 clients stopped for a minute and then reported that no placement server answered. The first guess was a lost
  wake-up in the JDK's virtual threads; a heap dump showed an idle timestamp sender with an empty queue. A `getAll` of 2,000
  keys had met the locks of one transaction, and resolved it once for each key, sequentially. The deadline then expired in a
  call for a timestamp. The client now resolves a transaction once for each group. In a local run of 220 s, 7 of 16 clients
  stalled before the fix, and none after it.

## Power loss

A restore of 1.3M records onto three VMs, with a Raft snapshot every 1 MiB, was followed at once by a power loss on all
machines. Every replica restarted from a snapshot with linked SST files, and the checksum was unchanged. It was one run.

## Not done

- Giving a slow machine's groups smaller ranges, by its measured reading speed. The restored cluster would stay unbalanced.
- An input of 400M records or more, or machines of equal speed.
