# Using the product at its limits

## Problem

The benchmarks use small transactions, one task, preloaded routes and disks with free space. So each interface was
driven with the inputs that the manual allows and nothing had been tuned to, and disks were filled. No run lost an
acknowledged write or gave a wrong answer. Four legal inputs failed outright.

Unless stated, a figure is one run of the command, with 1 s of JVM start-up, against three nodes on one 8-core cloud VM.
A dagger (†) marks a shared 32-core machine. The builds before and after also differ by unrelated commits.

## What was fixed

| Input | Before | Cause and change | After |
|---|---|---|---|
| Many tasks of one prefix each, 600,000 regions | The owner ran out of its 2.7 GB heap at about 70 tasks | Each task reported every region. `RegionFilter` omits those outside the task. | 176 tasks in the same 200 s, but a lag of up to 37 s with the VM saturated. 256 disjoint tasks, MinIO on tmpfs: 2.1 s† |
| Six processes, each with a transaction of 63 MiB in one group | All six aborted after 30 s, and a small write took 9.8 s† | Each held a part of the group's lock memory and waited for the rest. Wait-die now applies to it, and small requests have queue space of their own. | All six committed in 32 s; the small write took 3.5 s |
| One transaction in 100,000 of 600,000 regions | Aborted after 38 s | One route lookup per key. A lookup now carries 256 keys. | 12.3 and 12.5 s |
| The same in 1,000 regions | 11.2 s | The same | 2.0 s |
| `kv apply --concurrency 2000`, random keys in 600,000 regions | 190 lines/s | The same | 7,600 lines/s |
| 300 lines of 1 MiB, `--concurrency 1000`, 256 MB heap | `OutOfMemoryError`† | Read-ahead was bounded only in lines | 19 s |
| 100,000 keys, of which the smallest has 4 KiB | A `state.pb` of 445 MB† | Each lock stores the primary key, which is now the shortest key | 55 MB |
| `kv apply`, one line at a time, or one hot key | 300 lines in 13.2 s | Each Raft entry waited 20 ms for commands that could not arrive | 8.6-8.9 s; 55 lines/s in a longer run |
| Restore of 6,200 ranges | 20.1 s for 172 keys | One lookup per range | 7.2 s for 6,200 keys |
| `backup list` of 256 tasks | 15.6, 16.6, 13.8 s† | Tasks were read in sequence | 5.8, 5.4, 6.1 s† |
| `kv scan` of 400 MB | 12.9, 14.0, 14.3 s | One round trip per 512 KiB. Responses now grow to 4 MiB. | 6.7, 6.9, 6.9 s |

A scan request also listed all of a group's ranges, so that long region bounds would exceed the operation size limit.
That was found by reading, and the old code was not run on it.

## Choices

**Lock memory.** A semaphore in the client would not help between processes, and one process never deadlocked: twelve
concurrent transactions of 40 MiB passed, presumably because it sends them in order. Aborting every refused prewrite can
livelock. Comparing with the oldest lock would let one small, long transaction abort everyone. So the comparison is with
the two largest holders. Only the error code changes, so old log entries replay to the same state.

**The primary key.** Storing it once per transaction would change the snapshot format. With the shortest key as the
primary, its copies are at most as large as the keys. The ledger's primary is the same key as before.

**Pacing.** Refilling the token bucket after any delay that gathered nothing would, on paper, double or triple the
entries of a group with 100-150 independent requests a second. It takes eight such delays in a row instead. With simulated
Poisson arrivals of 1 to 20 per interval, the entry rate exceeds one per interval by at most 0.5%. A sequential client
remains slow, so bulk loads need `--concurrency`.

## What already worked

| Input | Time |
|---|---|
| 64 MiB in one transaction: 63 values of 1 MiB; 100,000 keys; 16,384 keys of 4 KiB | 5.5; 7.2; 8.1 s |
| Just over each key, value and transaction limit | Refused in 0.9-2.0 s |
| `kv apply` of 100,000 and 1,000,000 lines, at concurrency 2,000 and 10,000 | 12 and 56 s |
| 3M keys: write, scan, delete, scan again | 28, 10, 53, 5.4 s |
| All of that, 7.3M versions and 880 MB: checksum, export, `backup changes`, verify, compact, restore | 8, 18, 23, 7, 13, 20 s |
| 600,000 regions: `region list`, split, merge, scan, export | 3.7, 1.4, 1.3, 6.9, 6.3 s |
| `task wait` at flush intervals of 10 ms and 1 h | 1.8 and 1.1 s |
| Java client: `getAll` of 100,000 keys and of 300 MiB; 200 concurrent updates of one key | 1.8, 0.7, 11.5 s† |
| The status page's data for 256 tasks | 1.9 s, 5.6 MB† |

Each export equaled the scan, and each restore had the source's checksum, also with 6,000 regions bounded by binary keys
of 4 KiB. Not fixed: the owner's memory still grows with the regions of each task, so many tasks over all keys can exhaust it.
A [later change](task-memory.md) limits them.

## Full disks

Each directory was its own tmpfs†. In the first four cases it was full for at least 20 s, under two-key transactions and
two tasks. All 22,375 outcomes then matched a scan, and both exports equaled it.

| Full | Effect | After space was freed |
|---|---|---|
| One node | No transaction failed | Caught up within 14 s |
| All three nodes | Transactions aborted or were unknown; the checkpoint stalled | Serving within 15 s |
| MinIO and `file://` storage | `upload_failing` with the cause; no transaction failed | Lag under 1 s within 15 s |
| All metadata servers | Two exited; transactions and the checkpoint stopped | Serving once they were started |
| A node during a snapshot download | The replica restarted repeatedly | As the leader, it gave the same checksum |
| A node during a restore | The restore failed, naming the node and the cause | With 45 MB for 100 MB of data it completed, and the node later caught up |
| The temporary directory of an export | Status 1 with the cause, no output and no files left | |

The defect was diagnosis: with a full disk `/healthz` answered 200, `node list` said `catching_up`, and clients got
`NOT_LEADER`. The health check now fails, and the other two give the error and the free space.

## Write stalls

Three nodes with write buffers of 16 MB shared a disk that was capped at 20 MiB/s, under 50 s of closed-loop writes.
RocksDB logged 242 stalls and 15 stops, including those of an initial load before the cap. All 302 transactions committed
and the export equaled the scan. The lag was 0.9 s when the load ended; it was not sampled before.
