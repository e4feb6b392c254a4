# A rollback of etcd was missed if the last revision repeated

Found by a model that reviewed the detection of a restored etcd.

## How it showed

All members' disks were rolled back, or one snapshot was restored a second time. Before the backup reconnected, etcd reached the last
mapped revision again, with identical events. The task continued, and later restores mixed the two histories. Release 0.5.0 did so with three real members.

## Cause

The cluster ID, the Raft offset and the fingerprint of one revision are all the same in both histories. They can differ at any earlier revision, so
only a hash of the whole state is exact.

## Fix

The active sidecar keeps the checksum of all keys and values, and stores it on the metadata servers before it returns a batch for upload. When all
members may have restarted, it scans etcd at that revision before it closes a timestamp or reads on. Another checksum ends the timeline's history,
which fails the tasks. A restart, a compaction and a defragmentation do not change a state.

A new connection needs no scan while an earlier one to another member still answers. Otherwise a move to a slow member would first read all of etcd from it.

A model that retested this put 40 MB behind a slow link. One closed connection then failed the task, because etcd compacted during the scan, and connections that lived
for 25 s never let a scan end. The scans since the last confirmation now get 5 s in all, after which the sidecar continues without the comparison.
At first that limit was checked only between pages. Another model lowered the link to 2 Mbit/s, where one page took 21 s and the task failed again. The limit now also ends a page.

Failed scans count too, so one stall of etcd during a scan ended the comparisons of even a small store until the sidecar restarted. With real processes, an answer that was 7 s late
made a later rollback mix two histories. The comparisons are now only suspended. The active sidecar retries after 10 s, and four times later after each failure, up to an hour. A retry compares
the stored checksum, which can still reveal a restore that the stall hid, and then scans the latest revision. Both scans run beside the readers. Only if both end in time does a third block
the readers, to cover what they have read meanwhile.

The first version retried after 1 s, with a first page of 64 KiB. At 2 Mbit/s the lag then reached 25 s instead of 8 s. etcd limits a page by rows, which the adapter estimates from the
previous page, so the retry asked for megabytes and filled the shared connection again. A retry now begins with one row, and its pages grow only while they take under 250 ms.

## Rejected

- Not counting a scan during which etcd does not answer. On a slow link the scan's own page delays every answer, so the task would stall for good.
- [`HashKV`, the Raft term, a key count and a window of revisions](other-stores.md) each miss some forks. A marker key or lease would write to the source.
- Previous values in the watch, instead of a table of hashes. They double the backlog in etcd's memory, and a range delete would send every value.
- Comparing etcd with a restore of the backup. That reads the whole backup too.
- Scanning in the background and holding back only the watermark. That would cover any size, but the checkpoint would stall for as long, or for good on short connections.
- A stall once the hashes exceed a quarter of the heap. etcd would compact its history meanwhile, and end a backup that release 0.5.0 kept.
- A checksum in each watermark. Every coordinator would have to read every revision.

## Cost

One scan of etcd when a sidecar takes over or loses all connections: 2 to 8 s for 500,000 keys of 200 bytes, on four shared cores. Up to 43 bytes
of heap for each key. Three metadata reads and one write for each flush.

An etcd that is too large is read for up to 15 s at each retry. At 2 Mbit/s a retry raised the lag to 3 or 4 s, and to 6.5 s when 2,000 small keys preceded the large ones.

## Remaining

One state is compared, that of the highest revision read. If both histories have the same keys and values there, a task that is further behind, such as
a paused one, can still mix them. Past 5 s or a quarter of the heap, the sidecar warns and compares nothing until a retry succeeds. A restore in that time is found late if it changed the revision of the stored checksum and etcd still has that revision, and otherwise not at all.
A late find also fails a task that was started after the restore. A proxy that keeps the sidecar's connection while etcd restarts hides the restart. A sidecar of 0.5.0 stores no checksum.

## Test

`SidecarRecoveryTest.failsTheTaskAfterASecondRestoreOfOneSnapshot`, `abandonsASlowScanAndContinuesTheTask` and `continuesAfterRestartsCompactionsAndDefragmentation`.
`detectsASecondRestoreAfterAStalledScan` and `sidecarFailsTheTaskAfterItsScanOfARestoredEtcdHasStalled` test the retry. `knownIssueFailsALaggingTaskAfterARestoreThatReachesTheSameState`
and the three tests `knownIssueDetectsASecondRestore...` show what remains.
