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
3. After 17 minutes MinIO began to report `checkpoint.json` as missing. A failed overwrite without parity is the likely cause, but it was not confirmed.
   The nodes stopped uploading and the task stalled at 60%, with that object named in its status. It had published nothing.

My wrong guess was that the owner would catch up once the nodes had finished uploading. I waited 13 minutes for that, while they uploaded duplicates.

## What remains

Neither fix has run at this size. A repeat needs a store with parity and about twice the throughput. The base snapshot limits each node's rate, but does not
slow down when storage throttles the task as a whole.
