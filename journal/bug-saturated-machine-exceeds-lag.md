# 300 nodes on one machine exceed the lag of 30 s

**Open.** No fix was tried. The test would need 32 cores for seven minutes, so there is none.

```sh
tidemark bench lag --nodes 300 --regions 600000 --churn-per-minute 6000 --rate 1600 --ramp-up 30s --duration 60s
```

An [earlier run](dense-cluster.md) at this rate had a lag of 94 s, and a busy host was blamed. That was wrong or incomplete: on an otherwise idle machine with 32 cores, all six
alternating runs were overloaded, with load averages of about 2,000.

| | Complete run: lag p99; writes a second; restore | The other two runs |
|---|---|---|
| 0.5.0 | 75.6 s; 888; exact | One reached a lag of 108 s and the limit of 7 minutes. In one, MinIO exited. |
| 862de3e6 | 81.2 s; 903; exact | One reached that limit while its backup was checked. In one, nodes exited. |

The logs of the processes that exited were not kept, so the cause of those exits is unknown. The benchmark destroys the cluster when the load ends, so these runs do not show that the lag recovers.
