# One terabyte on separate machines

The largest restore had been 23 GB, and mostly measured JVM warm-up. The plan was to restore 1 TB while a node is killed, to back it up again under
load across an owner change, and to verify that backup. **The restore was exact. The second backup did not finish, so nothing was verified.**

## Set-up

Commit 7b3b454 ran on 170 one-core VMs with 4 GiB each, because small machines give the most disk for each core. Another 48 ran one MinIO
without parity, and one 8-core VM ran the control roles and the command. `bench generate-snapshot` wrote 4.8 billion keys of 209 bytes
in 21,930 files. `bench generate-backup` added 12 million log records, and computed the expected checksum without reading a record back.

## The restore

| Figure | Measured, one run |
|---|---|
| Data | 1.005 TB; 4,804,737,222 keys; the generator's checksum |
| Time, with five restarted attempts | 770 s, or 1.3 GB/s |
| The last attempt, which began when a node was killed | 447 s |
| CPU time of the nodes, with start-up and six idle minutes | 46,600 s: 9.7 µs a record, or 103,000 records per CPU-second |
| Disk space for three replicas | 2.0 million MiB |

At 9.7 µs a record, 170 cores need 274 s. A node did not get a whole core: in one sample it had 47%, the network tunnel 23%, and the host took 17%.
That gives 580 s, so the run was bound by CPU time. Each node stored 15 MB/s on average, under a tenth of its disk's rate.

Only one of the five restarts came from the kill. In the others, a saturated machine left a connection silent for over two seconds, and the
[path selector](partial-failures.md) replaced it, which fails its calls. That is right for a commit, but a restore session ends with its call, and ten
failed attempts end the command. A rehearsal with 83 GB on 14 nodes had finished without trouble. Sessions now use connections that only
a keepalive closes, and a worker repeats a page request once.

## The second backup

The task started with 4,000 writes a second beside it. All 430,969 payments committed, with a p99 of 0.23 s. The owner was killed after 95 s.

MinIO was saturated at about 0.7 GB/s, and the one server that the owner used answered many requests with 429. Three things followed.

1. The new owner took almost four minutes to list and read its predecessor's files, and its status showed no progress meanwhile.
2. **One failed footer read ended a group's scan**, and discarded the names of all files that the node had uploaded since. Those ranges were
   scanned again, which added to the load. One node scanned 9.6 GB where the mean share was 5.9 GB. The owner had confirmed 384 GB when the
   bucket held about 720 GB, extrapolated from one server. The owner now repeats the read instead.
3. After 17 minutes MinIO began to report `checkpoint.json` as missing. A failed overwrite without parity was blamed. It was more probably
   [the owner's own aborted PUT](bug-aborted-put-deletes-checkpoint.md).
   The nodes stopped uploading and the task stalled at 60%, with that object named in its status. It had published nothing.

My wrong guess was that the owner would catch up once the nodes had finished uploading. I waited 13 minutes for that, while they uploaded duplicates.

## The product had a part in it

I took the missing `checkpoint.json` for the store's failure alone. The owner's own [aborted PUT](bug-aborted-put-deletes-checkpoint.md) probably provoked it. Reading the code with a saturated store in mind showed three ways in which a base snapshot could waste that store's bandwidth,
or never finish. Three nodes with 630 MB then wrote a snapshot of 409 MB through a throttling proxy, once for each cell.

| Condition | Before | After |
|---|---|---|
| A link of 2 MB/s | 819 MB sent in 416 s, and no file stored | Complete in 215 s, with 413 MB sent |
| `snapshot_bytes_per_second = 250000` | No file in 672 s | Complete in 843 s |
| `SlowDown` for every snapshot file, for 60 s | 218 refused attempts; complete in 83 s | 66 refused attempts; complete in 91 s |

1. **Uploads had a deadline**, which assumed 500 KB/s for each. Below that share, all of them timed out after 73 s and started again. With 300 nodes, any store
   under 280 MB/s would have received nothing. Downloads had the same rule. A transfer of over 1 MiB now times out only when no byte moves. Doubling the deadline after each failure
   would also have ended the collapse, but discards the first attempts of every file.
2. **The owner ended a scan after five minutes without a file**, so a low rate limit, the operator's remedy for a slow store, never produced one. That timer is gone:
   the keepalive detects a dead node, and a stalled node loses its groups.
3. **A scan that ended early lost the files whose footers the owner had not read yet.** Repeating a failed read had removed only one cause of that. A leader transfer was another.
   The owner now finishes those reads before it assigns the rest.

With six moves and two leader transfers during a snapshot at 4 MB/s, it finished in 148 s with the right checksum, and stored 21% more than necessary.

A node also backs off for up to 20 s after failed snapshot uploads, instead of 1 s, and a new owner's status counts the bytes that it has loaded.
The offered load was bounded all along, at two uploads for each node. It is not shared fairly with the logs of other tasks, except as TCP does.

## The whole sequence at 9.3 GB

Commit 355b4597, with the [separate memory budgets](node-memory.md), ran it once, on four nodes and one MinIO that shared a disk; the peak was 25.5 GiB. Other work kept the 32-core machine at a load average of 170 to 370, so **the times show little**.

| Step | Result |
|---|---|
| Restore of 44.6 million records, with a node killed after 73 s and restarted | The generator's checksum, in 150 s and two attempts. The nodes used 9.0 µs of CPU time a record, start-ups included. |
| Base snapshot beside 2,000 offered writes a second, with the owner killed at 44% | Restorable after 163 s. It stored 5,766 MiB, and the source snapshot with its log had 5,771, so next to nothing was duplicated. |
| The payments meanwhile | 91% committed, which would make a lag run invalid. The client dropped the others, and the p99 was 9 s. |
| `backup verify` | 44.8 million records in 30 s, with the checksum that `kv checksum` gave on the live cluster |

## What remains

This run completed no terabyte backup. A [later one](terabyte-sequence.md) did, on independent servers.
