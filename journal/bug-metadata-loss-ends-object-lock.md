# A loss of the metadata ends the lock extension of removed tasks

A model that tested disaster recovery removed a task in a bucket with Object Lock, erased the metadata and ran `metadata rebuild`. The compactor no longer extended
that backup's locks, and nothing said so.

**Cause.** The compactor finds a removed task only in `/locked-tasks`. The nodes register live tasks again, but not removed ones.

**Open** at the time; [fixed later](locks-of-removed-tasks.md). It was found too late for an attempt. A fix needs the storage URL of each removed task outside the metadata, for example in the nodes' copies of the tasks.
Listing the buckets of the live tasks would miss other buckets, and would lock the backups of other clusters. A daily `backup compact` extends the locks meanwhile.

**Test.** `BucketRecoveryIT.knownIssueLossOfTheMetadataEndsTheLocksOfARemovedTask` deletes the task's records from the metadata, and fails as expected.
