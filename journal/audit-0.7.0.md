# Testing the fixes of 0.7.0

Five models that wrote none of the code tested the fixes for 20 to 35 minutes each, with real processes on a heavily loaded machine. They made
17 finds. Each fix's own entry has its causes.

| Part | Finds | The worst |
|---|---|---|
| The window, repair and keys | 5 | During an upgrade, a continued restore pinned a time that the compactor of 0.6.0 was already deleting, and the child was lost. |
| The store and rollback | 3 | A given-up group of three replicas returned without the repair that a single replica got, and reads returned older rows. |
| etcd and `--follow` | 6 | A split-off member and one added member counted as a majority, and the task followed them. |
| Merge records and sharded sources | 1 | With several partitions, the reported source version is too low. It is a known issue. |
| A retest | 2 | The fix for the split-off member counted one address twice. |

The losses were all in code that had been written to end a loss, and each had passing tests. Each test covered the simplest member of its kind:
one replica, one stray member, one release of the compactor. Two first fixes also passed their unit test and failed with real processes.

Two minor finds also stay. `backup truncate` beside a compactor of 0.6.0 can truncate nothing, so the changelog says to wait. And `backup repair` leaves an
outdated `checkpoint.json` of a paused task on MinIO, which is a known issue.

Of the 32 reproductions of wrong answers in 0.6.0, 31 now hold, and so do all 32 without their trigger. The other is a Kubernetes compaction during an outage,
which still ends the task. Some were adapted to a changed command line or bucket, and a model that had not written the fix compared each with its original.

Two recorded fault runs, one of them through a rolling upgrade from 0.6.0 with about 15,900 commits and 343 moves, had no wrong read, and all 62 exports
and 3 restores were exact. One recovery took 31.9 s at a load average of 129.

## What the fixes cost

`bench lag` on three nodes with 6,000 regions, 6,000 writes/s and 60 region changes a minute, for 30 s, on an idle machine of 32 cores. The two
commits alternated, three runs each, and every restore was exact. No difference exceeds the spread.

| | 0.6.0 (898edca7) | 90eaac18 |
|---|---|---|
| Lag p99 | 0.378 to 0.394 s | 0.365 to 0.392 s |
| Commit p99 | 89 to 93 ms | 89 to 92 ms |
| Cores of the nodes | 2.09 to 2.22 | 2.00 to 2.29 |
