# A scan that timed out on a lock blamed placement

**Found by** a full CI run on an idle machine, in which `PendingRepairTest.knownIssueScanOfAnIntactGroupStopsAtALockOfAnUnavailableGroup` failed once.
The error named placement instead of the locked key that an operator must scan around.

**Cause.** The wait for a lock is a loop: read, ask the primary, fetch a timestamp, ask again, look up routes. Whichever step the deadline
ended wrote the error. [The first fix](bug-scan-timeout-hides-lock.md) covered the read, and a check of the deadline covered a timestamp fetch that began
after it. A fetch that began a millisecond before it was not covered, and neither was any route lookup.

**Fix.** A request remembers the last lock that blocked it. One handler around the whole loop puts that lock in front of any timeout error:
`LOCKED key ...; then timed out: ...`. The rule that compared the last two attempts with the deadline is gone.

**Rejected.** Catching the timeout of the timestamp fetch. That is a third special case, leaves the route lookups, and would hide a real outage of placement.

**Cost.** The error also names a lock that was released long before an unrelated outage. Both causes are in the message, in their order.

**Test.** `LockTimeoutTest` makes the timestamp fetch or the route lookup fail for good once a get, a scan or a prewrite has met a lock. All six cases fail without the fix.
