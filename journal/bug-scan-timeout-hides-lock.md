# A scan that timed out on a lock sometimes blamed the node

Found when `PendingRepairTest.knownIssueScanOfAnIntactGroupStopsAtALockOfAnUnavailableGroup` failed once in a full test run. The error said that the node
was answering slowly, instead of naming the locked key that an operator must scan around.

**Cause.** By reading: the wait for the lock's primary ended just before the deadline. One more attempt began and was cut short, and its error replaced the lock's.

**Fix.** After the deadline, a scan reports the lock of its previous attempt. Reads of single keys still report their last error.

**Cost.** None.

**Test.** Only that test, which meets the race by chance.
