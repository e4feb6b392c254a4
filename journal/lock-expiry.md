# Why long and bulk transactions did not commit

## Problem

In three stress runs, 2, 1 and 1 of about 33 long and bulk transactions did not commit, and the workload dropped the cause. The
backup pushes the locks of exactly these transactions, so it was a suspect.

## The stress runs had real conflicts

The workload now reports each cause. A bulk transaction locks 5,000 of 262,144 accounts, so it meets one of the two accounts of the
open long transaction with probability 3.8%, and sometimes those of an orphan.

| Run | Committed | Lock conflicts | Other causes |
|---|---|---|---|
| `bench lag --nodes 4 --duration 180s --long-transaction 45s --bulk-interval 1s --orphan-interval 7s` | 165 | 7 | 0 |
| `chaos --duration 4m --seed 5` | 16 | 1 | 0 |

All eight were bulk transactions. In the first run, four lock holders had start times 45 s apart, and three had start times multiples
of 7 s apart. The accounts stay shared, because these conflicts exercise the rollback of 10,000 locks.

## A failover did abort live transactions

One long transaction at a time rarely meets a failover. So a client prepared 64 transactions across three nodes, one node was
killed, and the client committed them 7 to 10 s later. No heartbeat lands while a group has no leader. The new leader flushes at
once, finds the primary expired if the election has used up the 3 s TTL, and rolls it back before the client's retry arrives.

| `store.election_timeout` | Variant | Rolled back, of 64, for each kill |
|---|---|---|
| 1 s, the default | Before | 6, 4, and none in 13 other kills |
| | After | None in 6 kills, which is too few to show a difference |
| 3 s | Before, without a task | 0, 0, 0 |
| | Before | 18, 20, 19 |
| | After | 0, 0, 0 |

Both failures at the default followed a pause and resume of the same node.

## Options

Only the last was built.

| Option | Cost |
|---|---|
| A longer TTL | Every dead client blocks writers for longer, and a longer outage still aborts. |
| The backup never rolls back | Readers still do, and the check would need a new field in the Raft log. |
| A new leader refuses checks for a while | Old locks hold the checkpoint after every leader transfer. |
| A new leader precedes each check with a heartbeat up to the check's time, for 2 s | A dead client's locks block writers for up to 2 s more. They are pushed, so they do not hold the checkpoint. |

Both commands existed, so old log entries replay unchanged. A transaction whose primary has not been written when its TTL ends is
still rolled back.
