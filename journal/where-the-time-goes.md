# Where the time goes at full size

The question: with 300 nodes and 400,000 writes a second, which phases of a flush make up the lag, how far is it from the least
that the hardware allows, and why are the last groups last? One machine cannot answer it, because the checkpoint waits for the slowest of 300 groups.

**The lag was 0.58 s at the median and 1.28 s at the p99, five and six times the limit.** The backup mostly waits. The p99 came from two machines
that their hosts starved of CPU time. Every figure is from **one run** of commit 2181a214.

## The run

- 300 nodes on 60 VMs in three zones, 600,000 nearly empty regions, 3 replicas with fsync, and one task with the default interval of 160 ms.
- 36 `workload ledger` clients on 18 VMs, without shared keys, and 6,000 splits, merges and moves a minute.
- Three control VMs. Three more ran MinIO on tmpfs, a compactor, and `bench lag` with the churn. `maintenance.compaction_interval` was 2 minutes,
  so that the compactor worked during the run. It used 1.8 cores and received 159 MB/s.
- A VM has 8 AMD EPYC cores, and the observer's has 4. The network is tunneled through those cores, with a round trip of 1.2; 2.9; 18 ms (p1; p50; p99).
  Processor speed can differ by 2x between VMs, and between runs.
- The measured period is 90 s, from 109 s after a ramp-up of 60 s. The owner was killed after it.

Histograms cannot say which group was last. So the build had a patch, which is not committed, that logs the time of each phase of each flush.
The times were corrected for each machine's clock offset. A **round** is one tick up to its publish, and the period has 562.

## The table

| Result | Measured | Limit or target |
|---|---|---|
| **Lag: p50; p99; maximum** | **0.58; 1.28; 1.54 s** | **Limit: 0.12; 0.20 s.** Target: p99 0.6 s |
| Tick to visible checkpoint: median round; p99 | 335; 1,172 ms | Limit: 38 ms |
| Writes committed | 400,400 a second; none aborted or dropped | 400,000 |
| Commit latency of the median client: p50; p99 | 0.16; 0.57 s | |
| The same of the slowest client | 0.31; 1.06 s | |
| Node cores; CPU time for a write | 183; 457 µs | Target: 280 µs |
| Owner: cores; reports | 1.05; 7.9 MB/s | Target: 0.3; 1 MB/s |
| PUTs a second: log; checkpoint; mirror | 134; 7.9; 7.9 | Target: 160 in all |
| Maximum lag across the owner's kill | 3.03 s: elected after 1.5 s, published after 2.6 s | Target: 4 s |
| Export of 1/2,048 of the accounts, at 25 s after the kill | All 13,201 keys match the clients' histories; 79 s | Target: 10 s |

Commit latency runs from the scheduled arrival, and is the median of a client's 10 s intervals. The worst interval of any client had a p99 of 4.8 s.

All times below are in ms. "Finished" is the time after the tick at which half, 90% and all of the 300 groups had ended the phase.

| Phase | Fastest 1% | Mean duration on the median; p90; last machine | Finished in the median round | Finished, p99 of the rounds |
|---|---|---|---|---|
| Start | 0.3 | 1.3; 2.4; 21 | 4; 12; 51 | 4; 17; 438 |
| Close: a timestamp and a Raft entry | 7.4 | 22; 36; 76 | 23; 45; **140** | 64; 89; **663** |
| Seal | 0.6 | 1.6; 3.2; 7.7 | 25; 48; 149 | 66; 91; 703 |
| Encode | 0.5 | 1.2; 2.5; 6.8 | 26; 51; 155 | 67; 95; 739 |
| Relay, and wait for the upload group | 2.3 | 43; 55; 68 | 63; 103; 202 | 113; 194; 851 |
| PUT | 8.9 | 19; 26; 56 | 83; 126; 232 | 138; 220; 939 |
| The uploader's answer | 0.1 | 3.3; 5.6; 14 | 87; 131; 245 | 139; 224; 946 |
| Report, until the owner has decoded it | 1.6 | 7.7; 11; 21 | 94; 139; 262 | 167; 233; 1,023 |
| Object check, with its queue | 2.7, for the request | 17; 19; 22 | 111; 155; 271 | 215; 263; 1,023 |
| Merge | 0.5 | 9.8; 11; 11 | **123; 160; 283** | 249; 292; 1,074 |
| *Once for each publish* | | *Duration: p50; p90; p99* | | |
| Wait for the pacer and the previous write | 0 | | 301 | 1,092 |
| Manifest check, needed only on storage like MinIO | Not counted | 6.0; 13; 32 | 307 | 1,125 |
| Confirm in ZooKeeper | 8.3 | 18; 36; 71 | 325 | 1,159 |
| Checkpoint PUT | 4.4 | 8.3; 18; 44 | **335** | **1,172** |
| Mirror PUT, which delays only the next write | Not counted | 8.0; 17; 43 | 345 | 1,186 |
| The observer's read, every 100 ms | 2.7, for one GET | 21; 35; 69 | 407 | 1,209 |

The long tail, from 90% to the last merge, is 123 ms in the median round and about 780 ms at the p99.

**The limit** is the sum of the second column, 40 ms, plus the checkpoint's age between ticks: half an interval at the median, and a whole one at the p99.
It keeps today's protocol and interval, which the PUT budget sets. It assumes no queue, no straggler and no lock.

The lag is longer than a round, because a watermark is already old at its tick. This follows each sample back to the flush that set its checkpoint:

| Part of the lag, mean ms | All samples | Slowest 5% |
|---|---|---|
| Locks below `lock_push_age` hold the watermark | 136 | 126 |
| That flush, from its start to its merge | 232 | 495 |
| Waiting for the other groups and the writer | 133 | 207 |
| Manifest check, confirm and PUT | 42 | 72 |
| The checkpoint's age until it is read | 96 | 304 |
| Total | 637 | 1,202 |

### Computing, sending, disk and waiting

Up to the 90%, a flush takes 125 ms on average. It spends 3% sealing and encoding, 9% in the answer and the report, and 15% in the PUT. It waits for its upload group for 29%,
for the owner's check and merge for 22%, for the timestamp and the Raft entry for 19%, and for its own tick for 4%.

The machines' shares are means over the whole period, because rounds overlap. Threads are classified by name.

| Share of the cores | Node VMs | Client VMs | The owner's VM, with the placement leader |
|---|---|---|---|
| Computing | 23% | 29% | 29%, with its RPC threads |
| Sending: RPC threads | 11% | 14% | |
| Outside Tidemark's processes: the kernel and the tunnel | 13% | 16% | 14% |
| Disk: Raft log and RocksDB threads; I/O wait | 5%; 2% | 0% | 0% |
| Taken by the host (steal): mean; worst VM | 8%; **47%** | 9%; 29% | 20% |
| Idle | 39% | 32% | 37% |
| *Time that threads waited for a core, for each second that they ran* | 1.0 s | 3.5 s | 0.9 s in the owner |
| *Sent; received; written to disk, MB/s for each VM* | 10; 10; 30 | 9; 5; 0 | 2; 10; 1 |

The median node VM's disk was busy for 29% of the time. Nodes and clients each had 1.1 million time slices a second.
Of the owner's 1.05 cores, RPC threads that decode reports took 0.32, the merge thread 0.27, virtual threads 0.22 and the checkpoint thread 0.15. MinIO's VM was 72% idle.

### Why the last ones were last

The cause is the phase in which a round's last group exceeded the median most. If that group waited for its upload group, the cause is the member that it waited for.

| Cause | Rounds | Last merge, p50; p99, ms | Evidence |
|---|---|---|---|
| **A slower machine:** 3 of the 60 | 272 (48%) | 438; 1,164 | The median steal during those flushes was 60%. In 215, the phase was a close or the wait for the previous one. |
| **Waiting for others:** an uploader waited its full 160 ms for a node that had lost its leadership | 170 (30%) | 232; 527 | 495 of 12,037 objects timed out for that reason, at 1.8 leader changes a second. |
| Others, mostly a close or a PUT on another machine | 120 (21%) | 237; 914 | The median steal was 7%. |

- Two machines caused 53 of the slowest 56 rounds. It was not more work: they sealed 1,200 and 2,500 records a second, against a mean of 6,700.
- They still led one or two groups on average, and one group is enough to hold the checkpoint. No node handed off for being slow, because that rule needs a stall of 1 s.
  Placement did move leaderships away, but they came back: it moved one group off the same node three times in 104 s.
- A collector pause of over 10 ms fell into the causing flush in 51 rounds. The nodes' pauses had a p99 of 35 ms.
- One VM's clock was 49 ms behind, so it began every round that late.
- From 11 s after the period, steal on those two machines was 12-25%, and a standby had become the owner. The next 30 s had a median lag of 0.47 s and a maximum of 0.81 s.
- Cold processes are worse: the lag reached 5.9 s in the first 15 s of the ramp-up, and at most 1.7 s from 45 s on, until the kill.

## What to speed up first

None of these was tried. Each figure is what the cause costs here, not a measured gain.

1. **Keep a slow machine from holding the checkpoint.** That is nearly all of the p99's tail of 780 ms. Keep leaderships and the uploader's role off a node whose closes
   are several times the median, for as long as it is slow. Or close a group through another replica.
2. **Remove the lock age,** 136 ms of the mean lag. A commit takes as long as `lock_push_age`, so the median watermark was 144 ms old. Storing every open lock
   would remove that, for a larger log: stored locks were 3.3 MB/s, beside 59 MB/s of segments. [An age of 50 ms](one-second-lag.md#with-stored-locks) once raised the p99, so find out why.
3. **Let a node tell its uploader that it has nothing to relay.** `PendingRelays` expects it for another 1.16 s, and assumes that this wait adds no lag. It was last in 30% of the rounds.
4. **Shorten the owner's part:** about 30 ms from report to merge, and 50 ms from the last merge to a visible checkpoint. Smaller reports would also cut its CPU time.
5. **Reduce the thread switches of a write.** Threads waited for a core as long as they ran, on machines that were 39% idle. That probably lengthens closes, commits and locks.

Sealing, encoding, MinIO and the disks' bandwidth are not worth work for the lag.

## Not measured

- Shared keys, regions of real size, TLS, encryption, cloud-like storage, and a run without a task.
- The spread between runs, and machines without steal. The p99 here depends on which hosts the VMs had.
- The patch's cost, and what the nodes' threads computed: no profiler ran. The time outside Tidemark's processes is a remainder.
- How a close divides between network and fsync. The means were 12 ms for the timestamp and 10 ms for the Raft entry.
- What returned leaderships to the slow machines, and why single payments took up to 19 s.
- A whole restore. The export compared each value's balance, sequence and timestamp, but not its padding.
