# Fault injection and the history checker

## Problem
A premature checkpoint is invisible two seconds later, because the next flush stores the missing writes. The checker
must know which objects existed at the moment of each publish.

## Options
- **Restore at the end.** Cannot see it.
- **Read object times from the bucket.** They are coarse, compaction deletes the evidence, and rejected writes leave none.
- **A proxy in front of storage.** Chosen. It serializes requests per object, keeps every body and knows the sender. The
  checker replays that log against the clients' commits, and knows nothing of watermarks or offsets.

For partitions, packet filters need root and cannot tell two loopback processes apart. gRPC honors the JVM's HTTPS proxy,
so each process gets its own CONNECT proxy, which can block one direction and leave the stream open and silent. The price
is that clients, and ZooKeeper servers among themselves, are never partitioned.

## What the runs found
No run found a checkpoint that was too high. They found these:

| Fault | Symptom | Fix |
|---|---|---|
| Rolling restart | 42-65 s of lag in 7 of 7 rounds | `/healthz` waits for the replicas; then 3.0-5.1 s |
| Placement on a new port | Permanent stall once it was elected | A standby reveals the registered addresses |
| Coordinator shutdown | A task command failed for good on the closed S3 client | Treat that as transient |
| The same | The same on the closed ZooKeeper client, in 3 of 13 seeds | Stop the RPC server first. The earlier fix had treated one symptom. |
| Power loss on all machines | All three ZooKeeper servers refused to start: a log and no snapshot | Sync every snapshot |

Killing every process had passed many times, because the page cache survives it. Only a real power loss found the last row.

The new-port fault was narrowed: it never moves the first placement server or coordinator, because a client whose every
configured address is gone cannot find the cluster. A second model judged that less strict, so the system was changed and
the original fault restored:

| Way to find a moved server | Verdict |
|---|---|
| Ask ZooKeeper | Not built: with TLS it admits only admins, and the client would need its library |
| Learn all addresses from every reply | Not built: fails for a client that is idle while all of them move, and with a single server |
| **Read the configuration file again after a failed call** | Chosen. The operator must edit that file anyway, for the next start. A file with another `cluster_id` is ignored. |

## The long run
At 085c3ad, after those fixes, 13 seeds of `chaos --duration 10m` ran on one 8-core VM each, six of them with TLS and
encryption: 15, 20 and 22, which had failed, and 110-114, 116-119 and 121. They made 421 rounds of one to three faults
and 1.88M payments, with no violation. The slowest recovery after the end of a fault took 4.8 s. All 34 planted bugs were
caught in one run of their script.

## Runs after the first release
Each ran for 3 to 7 minutes on one 8-core cloud VM, with the unrestricted `new-port`. Five used TLS and encryption. None
had a violation.

| Commit | Seeds | Faults | Rounds | Payments | Slowest recovery |
|---|---|---|---|---|---|
| d931c18 | 7001; 7002 | `new-port`; disks, crashes and isolation | 80 | 89,312 | Not recorded |
| d931c18 | 8115, 8116 | All | 48 | 207,619 | 4.7 s |
| d753d9e | 8315, 8316 | All | 55 | 210,220 | 5.4 s |
| dfdb8fb | 8515, 8516 | All | 53 | 175,005 | 5.4 s |
| b3d0c2a | 9208, 9209, 9211, 9212 | All | 106 | 419,614 | 8.1 s |

Two partitions of 35 s outlasted the client's timeout: 36 region operations failed in seed 8515 and 93 in seed 9208, which
also aborted 940 payments. All 38 planted bugs were caught at b3d0c2a. Simulation seeds 2000000 to 2007999 passed at d753d9e.

## Upgrades
Release 0.1.0 ran three nodes with a running and a paused task, compaction, churn, 1,000 writes/s, and long and abandoned
transactions. Its clients kept running while the servers were replaced: after `cluster down`, after SIGKILL of every
process, and one at a time. Each run ended with three restores, one of them to a time before the upgrade. All nine equaled
the clients' history, at d931c18 and again at b3d0c2a.

## Separate machines
Six nodes on three VMs, with the control processes, MinIO (on disk) and the clients on three more; mutual TLS, compaction
every 20 s, 4,000 writes/s and 600 region operations a minute.

| Fault | Maximum lag |
|---|---|
| Power loss on one machine with two nodes | 4.2 s |
| Power loss on the object store | 8.9 s |
| Power loss on all five servers | 40.8 s |
| A machine cut off from its peers | 3.8 s |
| A one-way partition | 4.5 s |

The stored checkpoint never decreased in 2,150 samples. The source store and four real restores equaled the clients'
history of 178,107 payments.

## Cost
Checking a 10-minute run takes 5 minutes or more, because each of its many short incarnations is exported several times
and compared with the whole model.
