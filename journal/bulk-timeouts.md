# Timeouts of the bulk workload

Four concurrent `workload bulk` clients committed only 37 of 102 million writes on 8 nodes and 32 cores, with 8,000 regions,
300 region operations a minute and `client.operation_timeout=90s`. Three had apparently exited early. Their errors were not kept.

## A possible cause

A client has up to 64,000 reads queued and sends the newest first. By the code, the oldest reads for a saturated node then wait
until the pass over the accounts ends, which is about 500,000 writes here. The retries of a payment had the same timeout as one
read, so the first read that timed out ended the load, although other payments were committing:

```
error: timed out: OVERLOADED group 1 on node-2: the node is answering slowly
```

Now an aborted payment is repeated if any other payment of that client committed in the meantime. An outage and an unknown commit
outcome still end the load. The order of reads is unchanged, because it keeps contended transactions committing under overload.

## Runs

Each cell is one run of four clients on a shared machine, stopped after at most 11 million writes.

| Nodes | Cores | `client.operation_timeout` | Failed clients before | Failed clients after |
|---|---|---|---|---|
| 8 | 16 | 12 s | 3 | 0 |
| 8 | 8 | 12 s | 4 | 0 |
| 4 | 8 | 90 s | 0 | Not run |
| 4, with five times the churn and frequent leader transfers | 8 | 90 s | 0 | Not run |
| 4 | 3 | 90 s | 0 | Not run |
| 4 | 2 | 90 s | 0 | Not run |

No client failed at 90 s, so the original failure may have another cause. Disk space is a candidate: with
`store.snapshot_log_bytes` at 512 MiB, the cluster and its backup took 28 GB after 11 million writes.
