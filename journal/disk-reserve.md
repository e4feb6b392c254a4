# One disk reserve for commits

## Problem
Release 0.4.0 limited a changelog to its share of the free space, but never below 256 MiB. The changelog is only part of what a
write costs: old versions, uncompacted rows and the files that Raft snapshots link to take as much again. Restores had no limit.

The runs use three nodes on one machine, each on a 1,200 MiB tmpfs, with a paused task, a history window of 10 s and
6 MiB/s of overwrites. Each version ran once.

| Version | Least free space | Commits | Free space after the load and the task's removal |
|---|---|---|---|
| 0.4.0 | 0 MiB, at a backlog of 163 of 256 MiB | 4,439 of 6,000 | 3 to 43 MiB |
| A reserve, and reclaiming a released backlog | 0 MiB | 6,000 of 6,000 | 1,132 MiB or more |
| Also reclaiming expired history at the reserve | 192 MiB | 7,800 of 7,800 | 1,088 MiB or more |

The wrong guess was that failing the task is enough. In the second run the disks filled again with no task at all, from rows that
were expired but not compacted. Deleting rows frees nothing until a compaction rewrites their files and two Raft snapshots have
passed. Both followed only from further writes, which is why a full, idle cluster stayed full.

## Options
These were reasoned through, not measured.

| Option | Defect |
|---|---|
| A lower floor, or a factor for amplification | Still an estimate, and the factor depends on the workload. |
| A ballast file that is deleted when the disk is full | A replica has failed by then. |
| Fail every task at the reserve | One disk that something else has filled would end healthy backups. |
| Refuse a restore from the size of its sorted input | That counts a key once for each worker and ignores compression, so it refuses restores that fit. |
| Let each node check only its own disk during a restore | A follower cannot refuse a replicated file. |

## Decision
A node measures real free space. At the reserve it fails only a task that is behind and holds a significant part. A leader claims
space on each replica's node before it replicates a restored file. A dry run builds the real files, so its size is not an estimate.

A restore of 114 MiB of files into 150 MiB disks, with a reserve of 37.5 MiB, failed its dry run. The real restore stopped with the
disks just above their reserve, other ranges kept committing, and 149 MiB were free again within 10 s of its abort.

## A failed attempt: a returning replica refuses restored files

A follower at its reserve answered `EBUSY` to a committed entry with a file. In a cluster in one process it then took no restored row, but it also took no later entry.

| A second node stops, and a client commits | Result |
|---|---|
| Without the refusal | Committed in 20 ms |
| With the refusal | Failed after 30 s, although the disk had room for the file and the commit |

The reserve exists so that commits continue, and the refusal stopped them. The entries that erase an aborted restore also follow its files in the log, so an abort would
not release such a replica. The change was not kept.

## Known limits
- A replica that is down during a restore receives its files later without a claim. It cannot refuse committed entries and stay a member, and refusing the restore
  while a node is down would stop it when it is needed most. `StoreRestoreSinkTest.knownIssueReplicaThatWasDownTakesRestoredFilesFromItsReserve` shows it.
- A real restore learns that it does not fit only when it reaches the reserve.
