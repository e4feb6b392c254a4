# Object Lock did not protect an old snapshot

A model that tested the guards turned on a 30-day lock under a running task, deleted the versions of the base snapshot, and could not restore `--as-of` a time after the lock.
The same happened to any snapshot that was older than the lock period. A default lock runs from an object's write, and nothing extended it.

## Fix

`LockExtender` reads the bucket's default lock, and every 6 hours makes each current object of the task stay locked for that period from now on. The compactor, `backup copy` and
`backup compact` run it.

- **It lists the task's directory.** Following the window and the pins was the first idea. That stops at the first damaged manifest, which is when the lock matters, and
  a listing also covers ancestors, keys and the checkpoint of a paused task.
- **The end of a lock comes from the storage's `Date` header.** A compliance lock cannot be shortened, so a compactor whose clock is years ahead would commit the operator to those years.
- **A replaced version is locked from its replacement on.** At first the segments of the last 6 hours were skipped, so an `--as-of` time lost its protection early by the age of its
  oldest uncompacted segment. Locking them at the write would give every node the right to set any lock, and locking them before their deletion misses those that an attacker deletes.
  Each pass therefore lists the versions, and locks those that were replaced in the last 12 hours. If no compactor ever runs again, nothing can extend a lock.
- **A removed task stays in `/locked-tasks`** until its snapshots are deleted or the bucket has no lock. At first only `backup compact` extended its locks.
- **A refused read of the bucket's configuration only logs a warning,** because the policies of earlier releases lack that right, and most buckets have no lock.

## Cost and test

The compactor sends one request for each S3 task every 30 s. In a locked bucket, each object costs four HEAD requests a day and at most one PUT, and a deleted object
takes space for up to 36 hours longer. Each segment costs two HEAD requests and one PUT more, and a pass lists all versions. `BucketRecoveryIT.deletedSegmentAndRemovedTaskStayLocked` tests that part. Nothing was tested on Amazon S3. `BucketRecoveryIT.snapshotIsLockedForAsLongAsTheTimesThatNeedIt` runs the compactor with its sample policy.
`BucketRecoveryIT.knownIssueSnapshotKeepsOnlyItsDefaultLockWithoutACompactor` shows what remains.
