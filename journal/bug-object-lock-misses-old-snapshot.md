# Object Lock does not protect an old snapshot (open)

A model that tested the guards turned on a 30-day lock under a running task, deleted the versions of the base snapshot, and could not restore `--as-of` a time after the lock.
The same happens to any snapshot that is older than the lock period. The manual had said that the lock protects whatever `--as-of` reads.

A default lock runs from an object's write, and nothing extends it. The fix is for the compactor to extend the lock of each object that the window or a pin needs. It has not been
attempted: it needs new permissions, a request for each object, and in compliance mode makes an irreversible commitment to storage costs. The manual now says how long a lock must be.
`BucketRecoveryIT.knownIssueSnapshotIsLockedForLessLongThanTheTimesThatNeedIt` shows the bug.
