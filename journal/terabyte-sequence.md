# The whole sequence at one terabyte

The question: does a terabyte restore, back up again under load across an owner's kill, verify, and restore across a node's kill, with equal checksums,
and what does each step cost? One machine has disk space for about 15 GB of it. A rehearsal on four machines first checks that one machine's share fits its memory and disk.

**All four checksums at the chosen time were equal:** the live cluster's, `backup verify`'s, the restore's and the restored cluster's. Each step took three to five times its limit, and the machines
mostly waited. Every figure is from **one run** of commit b4b8686c.

## The run

156 VMs with 2 cores, 8 GiB and 24 GB of free disk each ran one node and one MinIO server, in three zones. One VM with 8 cores ran the control roles, the commands, and the MinIO that holds the log.
The storage was the test-only `striped://` router, not one service. The network is tunneled through the VMs' cores, and their hosts took 7-14% of the CPU time on average, and up to half on single VMs.

1. `bench generate-snapshot` and `generate-backup` wrote 4.8 billion keys, and they were restored with the generator's checksum. That backup was then deleted.
2. An encrypted task started beside `workload ledger --rate 20000`. Its owner was killed after 82 s.
3. `kv checksum --at` and `backup verify --to` each ran as 156 processes, one for each range.
4. The cluster was erased, and a new one restored the same time. One node was killed after 80 s, and started again 60 s later.

## The table

| Step | Seconds | Limit | Half; 90%; last | CPU-s/GB | User; kernel; steal; idle |
|---|---|---|---|---|---|
| Restore of the generated backup, with two restarts | 354 | 70 | | 29.6 | 21; 25; 11; 42% |
| Base snapshot | 484 | 129 | 184; 238; 484 of the bytes | Not separable from the load | 33; 17; 9; 40% for the first 260 s |
| `backup verify` | 115 | 23 | 64; 82; 115 of the machines | 6.7 | 22; 21; 10; 47% |
| Restore across a kill | 271 | 70 | 173; 240; 271 of the bytes | 28.6 | 27; 29; 14; 29% |
| `kv checksum` of the restored cluster | 105 | 23 | 54; 73; 105 of the machines | 8.2 | 22; 8; 7; 62% |

- The state had 1.006 TB. The backup took 638 GB, and the three replicas 2.0 TB.
- The limits are a VM's share at its disk's 180 MB/s: 12.9 GB written for a restore, and 4.1 GB read for a verification or a checksum. The snapshot's is the default rate of 50 MB/s for each node, which it reached while it ran undisturbed.
- CPU time counts the nodes and the commands. In the second restore the tunnel took another 8.5 CPU-s/GB, and MinIO 1.3. No step waited for the disks, which were busy for under a tenth of the time.
- What the idle machines waited for during a restore was not measured.

## Why the last ones were last

- **One machine held the snapshot for 220 s.** Its host took 46% of its CPU time, and only a group's leader scans it. The other 155 had finished.
- **The owner's kill cost about 85 s of scanning.** The new owner's status showed no progress for 70 s. It lists and reads its predecessor's files first, here on 157 servers.
- **The restore noticed the killed node only after 41 s.** The others then took its share, without a restart.
- **The first restore restarted twice without any fault.** One channel was replaced, and one call to a replica exceeded its deadline. Each restart read all footers and the log again. Commit 01564e8c repeats only the slice; it has not run at this size.

## What failed

- **The first verification failed on every machine.** The cluster had no compactor, so each of the 156 processes listed over 60,000 segments on the one MinIO that held them, and the listings timed out.
  I had expected a range to divide all of the work. After `backup compact`, which took 136 s, all of them passed.
- **The snapshot slowed the payments.** 89% of the offered writes committed, with a p50 of 1.6 s and a p99 of 6.8 s, and the client dropped the rest. There was no period without the snapshot to compare,
  and the client shared the control VM. The default rate is probably too high for a node with two cores.
- I had planned 20 minutes and 110 core-hours, and the run took 44 and 233. The start and the generation took 38 core-hours, and the failed verification 44, because I waited for its slowest processes.
  The comparison with images at this size was dropped.
