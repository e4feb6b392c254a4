# A dead client's transaction was split when a group lost its resolution

**Found by** a model that fixed [the loss of half a transaction](bug-half-transaction-after-short-rollback.md), by reading.

**How it showed.** A client died after the commit of its primary key. A node's lock scan committed the other key, and the primary's leader forgot the commit record at once.
The other key's group then restarted on disks from before that entry. The lock was back, the primary had no record, and a read rolled the lock back.

**Cause.** A client names its resolutions when it forgets a transaction, so their loss fails the task. The scan names none, and the record went within the 2 s in which a loss leaves no trace.

**Fix.** A leader forgets a record only after it has observed two scans that include it.

- The second scan starts at least 5 minutes after the first has ended. The progress records then include the resolution, so its loss stops the group.
- The marker of leaderless rejoins is unchanged from before the first scan until after the second. Otherwise the lock may have returned, and the second scan's own resolution could be lost.

A lock that returns therefore still finds its record and commits. Neither the store nor the backup is split, and no task has to fail.

**Rejected: name the scan's positions in the forget.** This was not built. The scan is shared through ZooKeeper for 10 minutes, so its document would hold a position for every group, and
every group with a pin would depend on all others. A forget after a loss would fail a task that had started after it. The store would still be split.

**Cost.** A stored record, which is one small row, stays for 20 to 30 minutes instead of up to 10. A crashed client causes three lock scans instead of one.
A node counts scans in memory, so its restart or any leaderless rejoin starts the count again. No format or message has changed. A leader of 0.5.0 still forgets after one scan.

**Test.** `LostResolutionTest` puts back a group's files, and deletes the records that would reveal that. Without the fix the committed key is missing.
