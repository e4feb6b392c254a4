# A rollback that costs what differs

A rollback fenced its ranges, and then one thread compared every key of the backup with the store, at 68 MB/s. One changed key in 3.3 GB kept the ranges read-only for 49 s.
For a tenant of 1 TB that is four hours.

| Option | Verdict |
|---|---|
| Compare checksums of ranges on the nodes | Still reads all data under the fence, although in parallel. |
| Compare before the fence, and afterward ask the store what changed | The store has no index by time. Its changelogs have one, but a region that has moved has its writes in several. |
| Compare before the fence, and take the later changes from the log | Needs the log anyway, and then the scan of the store adds nothing. |
| **Take the whole difference from the log** | Chosen. |

If the backup is the one that a running task writes, its state at a published time is the store's. Only a key with a write after `--to` can differ, and its newest
write is its live value. The command reads the log in periods for as long as they halve, and looks up the old rows of each period's keys. It then fences, waits for the checkpoint to
pass the fence, and reads one last period. It never reads the store.

Up to 50,000 keys are looked up as ranges of one key, which reads only their blocks. More than that are joined with one pass over the state.
A last period of that size would be read under the fence, so a range that takes writes faster than the command reads them is not much better off than before.

The printed checksum still needs every row, so the command's whole time follows the size of the ranges. That pass now precedes the fence.

The earlier comparison remains for every case in which the log is not known to be complete: a copy, an earlier incarnation, a paused or lagging task, a damaged log,
and `--add-prefix`. Both must stage the same writes, because a resumed rollback can use the other one. `RollbackDifferenceIT` checks the counts against the store's own history while a client writes.

My first version retried the wait under the fence with the rest of the staging. A stalled backup would then have kept the ranges read-only for five timeouts instead of one.

## Measured

`tests/system/measure-bulk-paths` rolls back one changed key in 3.34 GB on three nodes. Release 0.6.0 and commit d9e3a4d8 alternated on an otherwise idle machine with 32 cores. Every run deleted that key and put none.

| | Read-only, s | Whole command, s |
|---|---|---|
| 0.6.0 | 52.4, 47.4, 53.9 | 64.6, 53.5, 60.8 |
| d9e3a4d8 | 1.63, 1.61, 1.60 | 9.1, 7.6, 9.6 |

The goal of 2 s is met. The range took no other writes, and a large difference was not measured again.

## The plan

`rollback --plan` scans the store, because its `expect` values should be the newest. It writes one transaction for each key. Larger ones would let one payment veto the
repair of unrelated keys, and the log does not name transactions, so there is no natural group.
