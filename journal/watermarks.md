# Watermarks from a replicated changelog

## Problem
A coverage map keeps the maximum of each key's reports, so one false report is irreversible. The data losses in peers'
bug reports came from the node side and not from the advancer: progress recomputed on a retry, an isolated leader that
kept advancing, a catch-up scan that failed silently.

## Options
1. **Observe applied writes on the leader, and scan MVCC to catch up** (TiKV). There are two capture paths that must
   meet without a gap, a leadership check on each advance, and garbage collection held at the checkpoint.
2. **A changelog in the replicated state, and timestamps closed through Raft.** Live flushing, failover and catch-up all
   read from a cursor. A watermark is committed state, so it stays true whoever reports it. It costs one more write for
   each Raft entry, and a moved region must carry its predecessors, because its unflushed writes stay behind.

We took the second: it has no lease and no timing assumption.

## Safety model
Before any Java, a randomized model (4 keys, 3 groups, 600 steps, deliberately stale timestamps) ran 3,000 seeds intact
and 3,000 for each planted bug. It leaves out Raft, splits, merges, retention and fencing.

| Variant | Seeds with a checkpoint too high |
|---|---|
| Intact (33,332 publishes) | 0 |
| Report before the upload | 2,681 |
| Ignore locks | 2,388 |
| Skip gaps | 2,370 |
| No predecessors | 1,386 |
| Only the last predecessor | 129 |
| No `min_commit_ts` | 110 |
| Push a secondary without its primary | 54 |
| A move forgets `closed_ts` | 1 |

The last row is why the simulation runs thousands of seeds and checks every span, not only the minimum.

## Lag model
300 nodes, 2,000 moves a minute, a 2 s interval, log-normal flushes with a median of 60 ms, and a free advancer.

| Ticks | Final watermark | p50 | p99 | Max |
|---|---|---|---|---|
| Staggered | No | 3.33 s | 3.95 s | 4.24 s |
| Staggered | Yes | 2.13 s | 2.38 s | 2.75 s |
| Aligned | No | 2.88 s | 4.08 s | 4.32 s |
| Aligned | Yes | 1.38 s | 2.38 s | 2.74 s |

Without a final watermark, a moved region stays at its source's previous flush until the target's next one: two
intervals. At 33 moves a second some region is always in that state, so the 3 s target is out of reach without it.
