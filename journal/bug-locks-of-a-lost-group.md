# Locks of a lost group's transactions block scans of the other groups

**Found by** a model that retested [the repair without a lost group](bug-lost-group-blocks-repair.md).

**How it showed.** Three of five nodes died under transactions that spanned groups, and one group lost all disks. Scans of intact regions ended with
`LOCKED key`, for good, although the manual said that the remaining data can be read.

**Cause.** Only the group of the primary key knows whether a transaction has committed.

**Not fixed.** No answer for a locked key is certain. Rolling the lock back can drop half of an acknowledged commit, and committing it can apply half of an aborted one.
The lost group can also return and contradict either. Every other key stays readable, by a get or by a scan of the ranges between the locks, and the manual now says so.

**Left to try.** A scan option that skips such keys and lists them, with both candidate values.

**Test.** `PendingRepairTest.knownIssueScanOfAnIntactGroupStopsAtALockOfAnUnavailableGroup`.
