# Why a restore scales at 74%

## Problem

The [previous series](restore-scaling.md) scaled at 49% from 4 to 16 machines, and blamed slow links and cold nodes. It
could not separate the two.

## Removing the links from the question

TCP between all 30 pairs of six VMs carried 25 to 223 MB/s on one connection. Slow pairs had hardly any retransmissions
and a standing queue of about 20 ms, and four connections gave them about twice as much. Striping Raft over connections
would thus gain at most 2x, on a tunnel that no deployment has. It was not built.

The series ran on 2-core VMs instead, where the same links give each core four times the bandwidth. The nodes were then
bound by CPU time. The input was 170.4M records from real agents. Four clusters of 4 ran at once on the same 16 VMs, so
that both sizes see the same mix of processors. They shared one control VM, which adds 2 to 5 s to their first stages
and about 2 points to the efficiency.

**The unchanged release 0.2.0 scales at 71% there, and the new code at 74%.** Most of the step from 49% is therefore the
hardware and the larger input, not the code. [Performance](performance-0.4.0.md#restore) has the runs.

## What each change gained

16 VMs, single runs unless three values are given. Equal runs differ by about 4%.

| Change | Seconds before | After | Kept |
|---|---|---|---|
| A worker that has finished steals slices | 68.9 | 61.4 | Yes. Release 0.2.0, without it, took 62.0 to 64.7, so the gain is nearer 3 s than 7. |
| No more processors than the machine has; `cluster up` had declared twice as many | 61.4 | 57.0 | Yes |
| A 1 GB initial heap that never shrinks | 61.4 | 56.9 | As `MinHeapFreeRatio`, because `-Xms` conflicts with a user's lower `-Xmx` |
| Both, and 16 slices for each loader instead of 4 | 61.4 | 55.7; 59.4 without the initial heap | Yes. The gains do not add up. |
| Stealing at a lead of four slices, and two more loaders | 56.7, 55.9, 58.4 | 54.5, 53.9, 56.1 | Yes; this also includes the next row |
| Attachments are synced outside the log's monitor | | Not measured alone | Yes |
| The listing runs one page ahead of the proof | | Not measured alone | Yes |
| The S3 client in the [startup cache](command-startup.md); a small local restore | 5.7, 5.6, 5.6 | 4.5, 4.3, 5.0 | Yes. `task list` goes from 0.57 to 0.62 s, and the first start from 10 to 15 s. |
| C2 thresholds times 20 and times 100; 4 local nodes | 29.3 | 29.3, 29.1 | No. Compiling fell from 12.4 to 5.3 and 3.6 CPU-seconds, and slower code took all of it back. |
| Parallel collector; a 256 MB young generation; 4 local nodes | 20.7 to 24.8 | 25.0; 21.1 | No |

With eight cores for each of four equal nodes on one machine, all changes together gain nothing: 42.4M generated records
took 18.7, 13.7 and 13.3 s with 0.2.0, and 13.3, 13.1 and 13.9 s afterward. In the same alternating series, `bench lag` at
6 nodes had a p99 of 2.11 to 2.17 s before and 2.10 to 2.14 s after. Its commit p99 was 85, 81 and 78 ms before, and 88, 85
and 124 ms after; the cause of the last value is unknown.

G1 had shrunk the heap from 1.5 GB to 256 MB between two stages and grown it again, more than once in a run. The 4 MB
arrays of Raft entries start a concurrent cycle, and each cycle resizes the heap. The kernel then zeroes the pages again.

Leaders step down during loading because their heartbeats are answered late. One cause was that a follower wrote and
synced attachments under the monitor that its heartbeat needs. The slowest VM still stepped down in a later run, so there
is another; heartbeats share a stream with the files. A step-down costs an election and no data.

## What remains

| CPU-seconds of one node for each 10.6M records, from profiles | 4 VMs | 16 VMs |
|---|---|---|
| Compiler threads | 4.3, 4.6 | 11.3, 14.3 |
| RPC event loops | 5.3, 6.3 | 8.4, 11.3 |
| Serving pages to other nodes | 4.8, 4.3 | 7.7, 8.4 |
| All | 48, 48 | 66, 75 |

The machines are about equally busy at both sizes, 84% and 81%, and send about as many bytes for each record. The loss
is CPU time: 4.3 µs a record on 4 VMs and 6.1 µs on 16. A straight line through both gives 25 CPU-seconds for each node
and 3.7 µs a record. On that line, 80% needs about 300M records.

**That line is too optimistic.** Part of the difference is not warm-up:

| Condition | 4 VMs, s | 16 VMs, s | Efficiency | µs a record on 4; on 16 |
|---|---|---|---|---|
| New nodes | 145.6, 160.7, 175.4 | 54.5, 53.9, 56.1 | 74% | 4.3; 6.1 |
| 7/8 of the keys, after restoring the first eighth | 132.3, 133.1, 136.2, 147.0 | 45.9, 45.7 | 73% | 3.8; 5.4 |
| 5/8 of the keys, after a dry run and the first 3/8 | | 38.1 | | 5.3 on 16 |
| New nodes, with memory that the host has already backed | | 56.8 | | 6.0 on 16 |

A partial range still downloads every object, so those rows overstate the cost of a record at both sizes. In a profile of
such a run the compiler was still 10% of a node's time while it loaded. A node fetches 94% of its records from
other nodes instead of 75%, over five times as many connections. That explains some of the two RPC rows; the rest was
not separated.

## Wrong guesses and failures

- That warm nodes would pass 80%. They gained nothing in efficiency.
- That making a record cheaper helps the ratio. It lowers it, because the cost for each node stays. Both sizes became
  12% to 15% faster, and the efficiency rose by 3 points.
- That the second which small restores had lost since 0.1.0 needed a cause. Three alternating runs gave 4.9 to 5.5 s
  for 0.1.0 and 5.0 to 5.8 s for 0.2.0.
- Two 4-VM runs, one of each build, failed with a full disk on the same VM: it had 9 GB beside its copy of the backup.
- The series on 8-core VMs ended after one run, because the VM that served the command's storage was lost.

## Not done

- An input of 400M records or more, which these VMs' disks do not hold beside the target's data.
- Assigning each range to the node that has read most of it. That would remove most pages, at the price of a target
  with as many regions as the source.

[A later entry](restore-warm-up.md) separates warm-up from the node count.
