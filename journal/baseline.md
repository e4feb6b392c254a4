# The baseline

Tag `baseline` is commit `88d9913`, the first with the whole path working and a correct `bench lag`.
Later versions are measured against it with this command:

```sh
tidemark bench lag --nodes 9 --regions 60000 --rate 20000 --churn-per-minute 6000 --duration 5m
```

Both runs used one 32-core AMD EPYC VM with 128 GiB and a local MinIO. Builds and other clusters
shared the machine, so the tails are not those of an idle one.

| | `64c68b8`, seed 1 | `88d9913`, seed 2, `nice -n -15` |
|---|---|---|
| Load average at the end | 50 | 168 |
| Lag p50, p99, max | 1.34 s, 2.58 s, 3.04 s (see below) | 1.45 s, 3.14 s, 4.63 s |
| Writes/s committed, offered | 20,033, 20,032 | 20,009, 20,009 |
| Commit latency p50, p99, max | 82 ms, 514 ms, 3.8 s | 132 ms, 923 ms, 8.5 s |
| Payments aborted, unknown or dropped | 0 | 0 |
| Splits, merges, moves; leader transfers; failures | 11,000 each; 10; 0 | 11,000 each; 10; 0 |
| Cores: nodes, client, placement, coordinators | 6.59, 2.13, 0.30, 0.15 | 7.05, 1.83, 0.28, 0.16 |
| Mean close, seal, encode, upload | 27, 9, 15, 38 ms | 44, 12, 21, 53 ms |
| Log PUTs per node and flush interval | 0.86 | 0.86 |
| Backup equal to the history at 11 times, and in one restore | Yes | Yes |

The first run printed a maximum of 31.5 s. That was its first sample, and a bug in the sampler
([ledger history](ledger-history.md)); the table gives the largest of the other 2,999.

The nodes spent 330 to 350 µs of CPU per write, counting three replicas, the reads and the churn. The
flush stages add up to about 0.1 s, so the 2 s flush interval is most of the lag.
