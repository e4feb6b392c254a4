# A scan that timed out on a lock sometimes blamed the node

Found when `PendingRepairTest.knownIssueScanOfAnIntactGroupStopsAtALockOfAnUnavailableGroup` failed once in a full test run. The error said that the node
was answering slowly, instead of naming the locked key that an operator must scan around.

**Cause.** By reading: the wait for the lock's primary ended just before the deadline. One more attempt began and was cut short, and its error replaced the lock's.

**Fix.** After the deadline, the error names the lock of the previous attempt, and then the last error. The first fix covered only scans, and dropped the last error.

**Cost.** None.

**Test.** `BlockedReadTest.timeoutNamesTheLockBeforeTheLastAttempt`, for a scan and for one key.
