# A child of some ranges never got a snapshot if its parent lacked a file of other ranges

A model that tested recovery deleted a snapshot file of one tenant, and restored another with `--prefix` and `--continue-backup`. The child verified and exported correctly.
But the compactor reported the other tenant's file, and `backup compact --snapshot` and `backup truncate` exited 3, so the child pinned its damaged parent for good.

The snapshot builder's last check, and the periodic check of the structure, looked at every file of the ancestor's snapshot. Both now look at the files of the child's ranges.
An entry of release 0.4.0 does not say which ranges it covers, so its file is still needed. `ContinuedBackupTest.childOfSomeRangesNeedsNoFileOfOtherRanges` shows it.
