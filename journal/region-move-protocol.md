# Moving a region between groups

## Problem

The reference churn is 33 moves a second, half of them on recently written regions. Under Zipf 0.8
those are also the largest regions: an estimate for 60,000 regions after five minutes at 20,000
writes/s gave about 8,000 rows per such move, several times the write load itself. Importing a row
therefore has to be cheaper than writing it. And any step can be repeated, delayed, or sent by a
deposed leader.

## Options

| Option | Why not |
|---|---|
| Merge each imported version into what the target has | Order-independent and simple, but a point lookup per row on three replicas. Not built. |
| Number the pages, and write rows blindly | Two leaders cut different pages, so page 3 of one does not continue page 2 of the other. Not built. |
| **Position pages by key, and write rows blindly** | Chosen. A page covers `[start, end)`; the target takes the part beyond its own position and refuses a gap. Only the writes made during the pre-copy need a lookup. |

Those writes come from the changelog, which already has them, so the write path does nothing extra
for a moving region.

## Counterexamples that shaped it

All were found on paper. Each has a test in `MoveTest`.

1. **Pages from two leaders.** The first guess was that any page read after the move began is safe,
   because the changelog repairs it. It is not. The new leader's page has the newest version `v9`.
   The deposed leader's next page has a history that was read when `v3` was still the newest version,
   so it lacks `v3`. `v3` is older than the move, so the changelog does not bring it either. Pages
   now carry the changelog offset at which they were read, and it must not decrease. With that check
   removed (`move-accepts-stale-page`), the simulation finds the lost version.
2. **A region returns before its source has cleaned up.** The late cleanup would erase live data.
   Refusing the return would make one move wait for another. Instead, a page with a higher epoch
   proves that the earlier move was installed, and finishes it.
3. **An aborted pre-copy leaves rows behind.** If the key is then deleted and its tombstone collected,
   a second move does not overwrite the old row, and the key reappears. The first page of a move
   erases any import with a lower epoch.
4. **Garbage collection after the release.** The target inherits `gc_ts` as of the release, while the
   source's keeps rising. Neither side collects a moving range.

## Smaller decisions

- Predecessors are kept by key range, not by region. Splits and merges do not touch them, and a merge
  cannot widen what one of them gates.
- `handoff_ts` is the highest commit timestamp in the source's changelog, not the release timestamp.
  A commit can be applied before the release and still have a later timestamp.
- Cleanup uses point deletes for up to 256 rows and a range tombstone above that, because RocksDB
  re-fragments a memtable's range tombstones after each new one. The threshold was not tuned.
