# 300 nodes on one machine

```sh
bin/tidemark bench lag --nodes 300 --regions 600000 --churn-per-minute 6000 --rate 2000 --ramp-up 30s --duration 60s --json
```

Two runs, each on a fresh virtual machine with 32 AMD EPYC cores and 125 GiB. **The cluster starts and its backup is
exact, but the machine cannot carry this load.** Lower rates were not tried.

## Launcher defaults (commit `1afa63e`)

| Measure | Result |
|---|---|
| Start until the first checkpoint | 111 s |
| Memory, threads, load average at the peak | 58 GiB, 23,800, 539 |
| Writes a second | 2,053 committed, 1,987 offered |
| Lag p50, p99, maximum | 35.4 s, 50.2 s, 50.8 s |
| Commit latency p50, p99 | 0.63 s, 4.7 s |
| Churn | 1,227 operations completed; 7,858 failed or were dropped |
| Cores | Nodes 25.4, client 0.78, MinIO 0.50, placement 0.28, coordinators 0.26 |
| Mean flush stages | Upload 4.0 s, close 0.11 s |
| Comparisons with the history | All 11 and the restore matched; two of the times preceded the first write |

The CPU was saturated during the load, and nodes retried uploads. In the last 10 s of samples, when the payments had
ended, the median lag was 1.7 s.

## Tried and reverted: a lower CPU priority for nodes (commit `17d6a6b`)

The guess: each process has its own session, so autogroup scheduling gives MinIO the same share as one of 300 nodes.
The change set the nodes' sessions to nice 19.

It showed no gain. The load average reached 1,683, nodes lost their ZooKeeper connections, placement rejected
heartbeats for lack of a leader, and nodes logged 2,197 upload retries. A 300 s timeout ended the run during the
comparison, so it has no lag figure and no verdict. The runs are not directly comparable: the virtual CPUs waited
883 s for the host in this one, and 125 s in the first.

## Not tried

Less churn, `backup.hedged_uploads=false`, `backup.staggered_flushes=true`, and a profile of a node at this density.
