# The compiler's cost while a node warms up

## Problem

The full-size run has five nodes on each 8-core VM. Its worst lag came in the first 100 s of load.

## Method

Five nodes, the control processes, MinIO and the clients on one 8-core cloud VM, at the target's 1,333 writes/s a node:
30 s of ramp-up, then 60 s. Flush ticks were aligned. CPU time is from each thread's scheduler statistics. All rows ran on
the same VM and build. Each is **one run**; the two runs of the defaults were the first and the last, and show the noise.

| Settings of the nodes | Node cores at 0–27, 27–47, 47–72 s | C2 seconds a node | Flushes with a lock push | Lag p99 after ramp-up |
|---|---|---|---|---|
| JVM defaults, G1 | 4.77, 4.89, 3.70 | 20.6 | 30 | 2.41 s |
| The same again | 4.95, 3.76, 3.42 | 17.7 | 14 | 2.27 s |
| Method profiles from a [training run](dense-cluster.md) | 4.83, 5.40, 4.59 | 29.3 | | 2.48 s |
| C1 only | 3.28, 3.68, 3.91 | 0 | 2 | 2.40 s |
| C1 only, parallel collector, huge pages, thresholds at 0.2 | 2.89, 3.54, 3.56 | 0 | 0 | 2.33 s |
| Less inlining | 4.13, 3.45, 3.33 | Under 8 | 3 | 2.31 s |
| **Less inlining, huge pages** (chosen) | 3.98, 3.08, 2.96 | Under 8 | 4 | 2.25 s |
| Less inlining, huge pages, method profiles | 3.70, 3.16, 3.20 | Under 8 | 0 | 2.26 s |

"Less inlining" is `-XX:MaxInlineLevel=6 -XX:FreqInlineSize=70 -XX:InlineSmallCode=600`. No other values were tried.

## Findings

- With the defaults, C2 used a third of a node's CPU time for the first 47 s. Less inlining removes about 60% of its
  work. In the last period the other threads then use 3.06 cores instead of 2.75 to 2.83, so `cluster up` applies it only
  below four cores a node. A cluster that runs for hours would be about 10% cheaper without it.
- Transparent huge pages by themselves saved 4% during the ramp-up and 11% after it. These machines enable them only on
  request (`madvise`).
- C1 alone has the cheapest ramp-up, and is the most expensive once warm.
- A wrong guess: that JDK 25's method profiles would shorten the warm-up. By themselves they gave C2 half as much work
  again, and with less inlining they gained nothing above the noise. Only dense machines, which run C1 alone, use them.

## A lower priority for the compiler

In 0.5.0, 28 new nodes on four 8-core VMs got 37,000 writes/s within 10 s, with a task and 20 shared keys. They used 24-27 of the 32 cores for 20 s, and an entry took 30-60 ms
instead of 7. The commit p99 then grew to 10-19 s, probably because a shared key's cycle was too slow for its 15 payments a second. The lag stayed near 2 s, so this does not
reproduce the peak of 6 s at full size.

| `-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=N` | Commit p50 in the first 10 s | Maximum lag |
|---|---|---|
| Defaults | 0.52, 0.44 s | 2.1, 2.1 s |
| 5 | 0.34, 0.39 s | 1.6, 2.2 s |
| 10 | 0.25 s | 3.6 s |

It was not adopted. Commits got faster, but the lag did not fall reliably. At 10, encoding one segment took over a second, perhaps behind a starved compiler thread that held a lock.
