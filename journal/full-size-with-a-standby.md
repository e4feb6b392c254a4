# Full size with a standby

The questions: at 300 nodes and 400,000 writes a second, with shared keys and a compactor, what are the lag and the costs now; does a standby keep up; and what do
the loss of the owner, of a zone and of the whole site cost? One machine carries a twentieth of that load. A rehearsal on 15 small machines first checks the scripts.

**Every answer was exact, but the run is not valid for the lag, and the standby could not keep up.** The hosts took a fifth of the nodes' CPU time and 38% of MinIO's, and 94.7% of the load committed.
It therefore shows the system on starved machines, and not what the speed work since [the last table](where-the-time-goes.md) gained. Every figure is from **one run** of commit 1e53a59d.

## The run

- 300 nodes on 60 VMs in three zones, 600,000 nearly empty regions, one task with default settings, and 6,000 splits, merges and moves offered each minute. A VM has 8 cores.
- On 18 VMs, 36 `workload ledger` clients offered 377,000 writes a second. Beside them, 18 `kv apply` clients offered 3,840 blind transactions a second, each with one of 256 shared keys and five new ones.
- One MinIO on tmpfs held the log, and ten more the compacted files. One compactor had `maintenance.compaction_interval = "2m"`.
- The standby had 36 nodes on 12 VMs, and the source's regions. It read the same MinIO.
- After a ramp-up of 60 s, the costs were measured from 119 to 179 s. A narrow export started at about 140 s. The owner was killed at 181 s, the next owner's zone was cut off from about 207 to 245 s, and the whole source was killed at 269 s.

## The table

| Result | Measured | Last table | Limit or target |
|---|---|---|---|
| Lag from 60 to 180 s: p50; p99 | 0.89; 11.5 s | 0.58; 1.28 s | Limit: 0.12; 0.20 s. Target: p99 0.6 s |
| The same in the three periods of 10 s in which MinIO's steal was under 10%: p50; maximum | 0.63-0.70; 1.2-1.5 s | | |
| Maximum lag across the owner's kill, in a stall that had begun 13 s before it | 22.2 s | 3.0 s | Target: 4 s |
| Maximum lag across the zone's loss | 16.6 s | Not run | Target: 5 s |
| Load committed: healthy; without the zone | 94.7%; 62-74% | 100%; not run | Target: 95%; 90% |
| Transactions on shared keys: committed; p50; p99 | 99.2%; 0.15; 1.3 s | Not run | |
| Commit latency of the median ledger client: p50; p99 | 0.17; 0.92 s | 0.16; 0.57 s | |
| CPU time for a write: nodes; ledger clients | 430; 128 µs | 457 µs; not measured | Target: 280; 100 µs |
| Owner: cores; reports | 0.43, at half the usual publishes; 0.41 MB/s | 1.05; 7.9 MB/s | Target: 0.3; 1 MB/s |
| Log PUTs a second | 189 | 134 | Target: 160 in all |
| Narrow export of the latest time | Not ended after 100 s | 79 s | Target: 10 s |
| Standby: records a second; CPU time for one | 115,000 of 373,000; 97 µs | | Target: all; 100 µs |
| Last checkpoint before the source's loss | 1.07 s | | |
| Standby's catch-up after that loss | 297 s | | Target: a lag of 3 s |
| Promotion after that; to the first write, with the start of two commands | 6.4; 9.6 s | | Target: 10 s |

The promoted cluster had the checksum that the 36 ledger histories give for the promoted time, over 21.1 million keys. All 89,047 sampled keys of the `kv apply` clients had the expected value.

The build had no trace of single flushes, so these are each node's means from its histograms, in ms. They cannot say when half or 90% of a round's groups had finished.

| Phase | Median; p90; last node | Last table |
|---|---|---|
| Close | 21; 42; 69 | 22; 36; 76 |
| Seal; encode | 2; 4; 10 and 2; 4; 14 | 1.6; 3.2; 7.7 and 1.2; 2.5; 6.8 |
| Wait for the upload group, on the uploaders | 94; 130; 141 | Counted differently |
| **PUT**, on the uploaders | **407; 1,008; 1,283** | 19; 26; 56 |
| The owner's object check; confirm; checkpoint PUT, means | 59; 22; 111 | 17; 18; 8 |

| Share of the cores | Nodes | Clients | MinIO | Standby | Compactor, with the export |
|---|---|---|---|---|---|
| Computing in user mode | 24% | 28% | 21% | 9% | 15% |
| The kernel, with sending | 20% | 25% | 23% | 5% | 7% |
| I/O wait | 3% | 0% | 0% | 0% | 0% |
| Steal: mean; worst VM | 20%; 61% | 14%; 70% | 38% | 14%; 44% | 5% |
| Idle | 34% | 33% | 19% | 73% | 73% |

## Why the last ones were last

- **Storage.** Each of the three stalls fell into a period in which MinIO's VM had under 15% idle time. The nodes then logged 700 to 1,000 times that they avoided a slow or overloaded uploader, and [sent more PUTs](slow-storage-feedback.md).
- **Slow nodes were relieved.** The eight VMs with over 40% steal led one group each on average, and those with under 10% led six. The close was as fast as in the last table, with two and a half times the steal.
- **One client VM with 70% steal** committed a tenth of its payments, which is most of the missing load.
- **The standby, the compactor and the export waited.** Their machines were three quarters idle, and the standby applied only about 0.45 s of log a second once the source was gone.
- **The tunnel lost packets.** MinIO's VM counted 84,000 TCP timeouts, and retransmitted 1.2% of its segments. Afterward it served 700 MB/s locally, and 345 MB/s to ten machines with eight requests each.
  To one machine, `curl` got 76, 154 and 59 MB/s with 16, 64 and 192 requests in flight, and the export got 45. The export had to download nearly all 19 GB of the log, and a second one had not ended after 400 s.

## Wrong guesses

- I took the standby's CPU time for a record as its limit, and sized its machines by that. The CPU time was as predicted, and did not matter.
- I took the idle machines for a sign of too few requests in flight. The export had 192, and was twice as fast with a count of one processor, which allows 24.
- I ran the export against the same MinIO during the measured period, and put the standby and the compactor on it too. A repeat needs the log on several servers, and should replace the VMs with much steal before the load starts.

The run took 145 core-hours, of which 62 went to starting the machines and the clusters.
