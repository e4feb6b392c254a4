# Why a lost zone halved the throughput

## Problem
At full size, 36-88% of the load committed while a zone was away, although machines were idle. In one client, 2,610 of 4,000 lines waited for an earlier line of the same key, and
the p99 of a Raft entry had doubled.

## Reproduction
`tests/system/scripts/zone_load.py` ran six nodes and four clients. Each client had one key of its own at 4.5 lines a second, a quarter of its load. Two nodes were paused, and
the figures are from 10 s after that.

**The pause alone did not reproduce it:** 0.6.0 committed 102%, with region churn. It took longer Raft rounds too. With 90 ms more between the nodes, a commit took 0.36 s
instead of 0.17 s, and 0.6.0 committed 69%. That share keeps falling toward the rate of the key divided by its part of the load.

```sh
zone_load.py --clients 4 --concurrency 40 --rate 70 --hot-keys 4 --hot-rate 4.5 --private-keys --lose-zone --outage-delay-ms 90 --warm-up-seconds 15 --seconds 30
```

## Causes and fixes
1. **Lines that waited used up `--concurrency`.** One key above its limit filled every slot, and the whole client then ran at that key's pace. Now only running lines count, and 64 MiB bounds the others.
   `workload ledger` had the same flaw among its shared keys, and now has a limit for each.
2. **A client's key took one line for each commit latency.** With [shared locks](shared-locks.md), the next line can lock its keys while the previous one commits, which doubles that. It commits only if the previous
   commit succeeded, and otherwise starts again. A deeper pipeline would gain nothing, because the commits are still one after the other, and lines that hold locks while they wait for prewrites could deadlock.
3. **A search for a leader tried the dead replica again,** which costs `client.attempt_timeout` at any later election in that group. A client now skips a node from its first silence until it answers a probe.
   This was found by reading, and has a unit test. Six groups have too few elections to measure it.

These are single runs on a shared machine.

| Build | Committed | Slowest key, of 4.5 a second | p50 of lines without that key |
|---|---|---|---|
| 0.6.0 | 69% | 2.8 | 4.5 s |
| Fixes 1 and 3 (8d9c67d4) | 91% | 2.7 | 0.36 s |
| The first version of fix 2 (281cadbb), on a busier machine | 80% | 1.3 | 0.46 s |
| All three | 101% | 4.2 | 0.38 s |

**The first pipeline halved the key's rate.** The client learned of a contended key only from a conflict. The early line met its predecessor's lock, found it committed a Raft round later,
resolved it and succeeded, so the key was never shared. The client now learns from every lock.

Alternating on a machine of their own, with `--concurrency 15`, 0.6.0 committed 60% and 61%, and 85d985f1 98%, 102% and 102%. A third run of 0.6.0 exceeded its time limit.

## What remains
The delay was injected. Why Raft rounds doubled at full size was not shown; two thirds of the nodes then lead all groups, and each entry needs the only remaining follower.
These fixes have not run at full size.
