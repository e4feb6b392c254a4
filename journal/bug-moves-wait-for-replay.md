# Moves time out while a restarted node replays its log

**Explained, and not changed.** It delays region changes, and no run showed a wrong result.

## How it showed

A model that checked this release ran `chaos --tls --encrypt --duration 10m --seed 32 --faults clock-off-by-an-hour,kill,rolling-restart` on 30 cores. The lag stayed at or below 3.2 s.
But during the sixth rolling restart, 41 logged region changes failed with timeouts or "the node is at its limit of 32 running moves". The [audit of 0.5.0](audit-0.5.0.md#failed-checks) had blamed a lack of CPU time for such timeouts.

## Cause

A restarted replica replays its log from the last Raft snapshot. `chaos` moves regions in files of at most 32 KiB, so by then a log held up to about 2,000 files, and a replica ingested 100-190 a second.

Before each file, `FileReplicator` waits up to 2 s for a follower that is far behind, so that unapplied files do not fill its heap. `ImportBudget` then pauses for as long as the file took, including that wait.
A group therefore takes one file in about 4 s until the replay ends. RocksDB's logs on the other replicas show that:

| Group | Replay of a follower, minute and second | Ingestions meanwhile | Files in the next second with any |
|---|---|---|---|
| 1 | 03:10 to 03:24 | 03:13, 03:17, 03:20, 03:23 | 24 |
| 1 | 03:27 to 03:37 | 03:30, 03:34, 03:36 | 9 |
| 4 | 03:41 to 03:54 | 03:43, 03:45, 03:48, 03:53 | 22 |

Churn goes on at ten changes a second. The waiting moves hold their source group's three permits, and then the node's 32 slots. The last failure came about 10 s after the last replay ended.
The replay also explains why the restart of a node took 4 s at first and 14-25 s at the end.

The cause was read from the logs and the code. No run removed the wait, and the 24 s of lag in the earlier audit did not recur.

## Why it stays

The wait protects the follower, and a move whose command has timed out still continues. With the default settings a file holds 128 times as many rows, and regions below 8 MiB use no files.
The [manual](../docs/node.md) now states the limit. There is no expected-failure test, because the wait is intended.
