# Loading a snapshot without sorting it

## Problem

Every restore benchmark replayed segments, but 85% of a real restore is its snapshot: 40 TB against 7 TB of log. A
rolling snapshot is sorted and its files are disjoint. The restore nevertheless wrote each record to a run, merged it
into another, compressed it again and sent it to a second node. In the projection that was 430 of 480 GB of temporary
files for each node.

## Options

Only the last was built; the others were compared by calculation.

| Option | Verdict |
|---|---|
| Give each snapshot file to the node that will load it, and keep the sort | Saves the transfer, but not the disk. The owners are known only after balancing. |
| Merge the compacted logs from storage too | A day has 144 logs. Each of 80,000 slices would open a file of each: 23M requests, and every footer about 300 times. |
| Read every snapshot directly | A base snapshot's files each span the key space, so a slice would open one for every source group. |
| **Read one sequence of disjoint snapshot files directly, and sort the rest** | One open file for each slice. It needs no flag for the kind of snapshot, and no format change. |

Only files wholly inside the restored ranges are deferred. Their footers then give exact record counts, and key samples
for balancing. The coverage proof still ends before anything is loaded.

## Gain

Generated ledger data: a snapshot and the last 18 s of log, 47.1M records and 41.7M live keys. Four nodes on one
otherwise idle 32-core machine with one disk, and the backup on tmpfs. The commits 2732225 and 121db3d ran alternately.
The second also has slice stealing, which equal nodes hardly use.

| | Before | After |
|---|---|---|
| Seconds | 47.6, 44.9, 49.9 | 41.3, 36.7, 37.8 |
| Of those, before loading | 10.3, 12.0, 8.2 | 4.3, 4.4, 4.2 |
| Node CPU-seconds | 471, 445, 409 | 358, 331, 311 |
| Bytes between processes, GB | 21.8, 23.1, 21.5 | 13.6, 13.5, 13.5 |

What remains on the network is the two copies of each file that Raft must send. Loading used under a third of the
cores, probably because all twelve replicas shared the disk. This was not measured on separate machines.

A [later change](bounded-reads.md) reads base snapshots directly too.

## What it costs

- **A damaged block is found late**, after other slices are loaded. The command therefore erases what it has loaded, so
  that the target ends as it did before. A resumed restore keeps the earlier command's work.
- **The snapshot must exist until loading ends.** If maintenance replaces it, the restore continues from the new window.
- **A mixed cluster would have lost data silently.** A new node defers a file, and an old node ignores the unknown field
  in the load request. The restore's own checksum would agree with the target. This was noticed before the first commit;
  the command now refuses a node that does not declare the feature.
- **Small regions** would take one request each, and read whole 128 KiB blocks. Below a mean of 4 MiB nothing is
  deferred. That limit, and the 1 MiB for a file, are estimates.
