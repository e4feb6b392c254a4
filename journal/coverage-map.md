# The coverage map: one shared timestamp per group

## Problem
The owner needs the minimum over 600,000 regions, ten times that for headroom. Adjacent regions live on different nodes
and flush at different times, so coalescing equal neighbors saves nothing. At a 2 s interval a per-region merge is
300,000 updates/s, and 3M/s at 10x, against a budget of half a core.

## Options
One thread, regions dealt round-robin to groups, 2,000 a group, groups merged in random order, no churn and no locks.
32-core EPYC VM at load average 3, default G1, three runs at 1x and one at 10x. A round is one report from every group.

| Structure | First round, 600,000 | Later round, 600,000 | First round, 6M | Later round, 6M |
|---|---|---|---|---|
| Guava `TreeRangeMap.merge` (no value index at all) | 2.37-2.58 s | not run | not run | not run |
| Array leaves under a `TreeMap`, each region merged | 1.20-1.25 s | 1.11-1.23 s | 16.5 s | 14.6 s |
| The same, with idle regions attached to a shared cell | 1.10-1.58 s | 2-14 ms | 14.9 s | 9-10 ms |

Array leaves halve the cost by themselves. That is still 0.6 core at 1x and 7 cores at 10x. The shared cell removes the
steady-state cost by itself (about 400x at 1x), and does nothing for the first round, which is the new owner's rebuild.

## Design
A span points at a cell, and the value index sorts cells, not spans. A group's idle regions point at one cell, so a flush
moves one entry of the value index. Before that cell rises, every region that left the group, has a lock or has an
unflushed predecessor is detached at the old value. Each region therefore keeps its own timestamp.

The map never sees a delta. The codec rebuilds the whole report, as a `RegionSet` that shares chunks with its parent, and
the advancer diffs it against what it last attached. The alternative, applying the wire delta to the map, makes safety
depend on never missing a removal; here a missed, duplicated or reordered report only changes what the diff finds.

## What failed
- The first version stalled. When an explicit merge (a final watermark, say) raised an attached span, the span left its
  shared cell without the group recording it, so it was never attached again. The example tests and 400,000 random plain
  merges passed. The model test, which evaluates every delivered report key by key, failed on 40 of 40 seeds.
- Predecessor deltas were first going to be indexes into the parent's list. That needs the same order on both sides,
  and two releases of one locked range tie on every natural sort key. Removed elements are sent by value instead.
- Wrong guess: about 1.2 µs a region for the first round. It was 2 µs at 1x and 2.5 µs at 10x.

## Outside check
The 16 span test cases of TiDB's advancer (PingCAP, Apache-2.0) were run once against the map: 56 of 56 comparisons
agree. They are not in the repository.
