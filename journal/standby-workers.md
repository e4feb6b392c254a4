# Dividing a standby's work among its nodes

## Problem

One elected node downloaded, decoded, sorted and sent every record. The full size has 400,000 records, 130 objects and 60 MB a second, and the target for catching up is five times that.
A second cost showed only once a standby had the full size's 600,000 regions: each period listed every region in Raft entries, however few records it had.

## Who reads

| Option | Why not, or why |
|---|---|
| Several readers, each with its own key range and proof | Every block of a segment spans nearly all keys, so each would download and decompress everything |
| Each downloader writes straight to the groups | A key's versions are in different objects, and a replica needs them oldest first |
| Each group's leader pulls from the downloaders | Every node would need the routes of all regions, or every downloader would |
| **The reader proves. Workers download objects, exchange each period by key, and write one key range each.** | Chosen. The proof is serial, but [runs about 30 times as fast as the log grows](uncompacted-reads.md). |

There are at most 16 workers, so a period costs up to 256 page reads and 16 Raft entries in each group, at any number of nodes. The shares come from samples of that same period,
so they follow a skewed load without any state. A share has at least 512 KiB, so a quiet standby has one entry for each group, as before.

- **Locks stay with the worker that read them, and decisions go to all.** A lock has its value, and a decision is two numbers.
- **The reader proves the next period while the workers apply the last.** The first period after a failure is not overlapped. Otherwise a reader that can apply nothing would report success, and never resign.
- **A failed worker does not cost the proof.** The reader remembers the latest time that each object affects, and new workers read only those after the groups' written time. Building the proof again would read every footer since the last compaction.
- **Catching up is bounded by the chunk,** which is a 32nd of the workers' sort memory, and at most 512 objects. Compacted and recent logs are sorted by key, so there each worker reads its own share, and spills to disk.
- **Too few workers are replaced.** After a restart of the cluster, the reader may have found only a few nodes. It picks again once more than twice as many could work.
- **A worker has one session.** A new reader replaces it, so no timer frees a dead reader's memory.

## A period that does not list regions

A group may mark a range as written only if the sender knew that it holds that range. The entry used to prove that by listing the ranges.

| Option | Why not, or why |
|---|---|
| Write the records by key, and then tell all groups the new time | A group that loses entries between both would serve a time that it lacks |
| **The entry has the share's bounds, and a fingerprint of the group's part of them** | Chosen. After a move the fingerprints differ, and the sender lists the ranges as before. |

The fingerprint of a range is the hash of its end minus that of its start. So it ignores splits and merges, prefix sums give it for any bounds, and disjoint parts add up.
The last lets a promotion ask all groups for their times without any route: their parts are complete if their fingerprints add up to that of the whole.
A group also gives the gaps between its regions the written time, so one entry stands for all of them. A region that arrives replaces its part.

## Measured

`tests/system/scripts/standby_load.py --rate 1000 --seconds 20 --regions 600000`, once each. Both clusters had three nodes, and all processes shared four cores of a busy machine.

| Build | Lag p50; p99 | CPU time of the standby's nodes for a record |
|---|---|---|
| Workers, with regions listed in each entry | No record was written in the 20 s | |
| Fingerprints, computed from the regions for each entry | 3.0 s; 4.8 s | 1,850 µs |
| Fingerprints from prefix sums, and records routed by key | 0.38 s; 0.88 s | 700 µs |

At this rate the CPU time is mostly the compiler's and that of idle nodes. The first fingerprint was a wrong guess: walking 600,000 regions on three replicas seemed cheap, and was 28% of the profile, before the garbage that it made.
The workers' own gain cannot show on four cores.

`chaos --standby --nodes 3 --seed 5 --duration 2m --rate 200` killed a worker, and found no violation in 202 reads of the standby. It is not among the tests that every build runs: the promotion, which was killed 13 times, took over a minute.
