# A delayed put of a very large row can overwrite a write after an etcd restore

**Open.** Found by the model that fenced the writes of a restore into etcd.

**How it shows.** A value is within about 50 bytes of `--max-request-bytes`. Its put arrives after the restore has ended, and replaces a
later write of that key.

**Cause.** The value leaves no space for the comparison with the progress key, so `EtcdTarget.writeLargeRow` checks in one request and
writes in another.

**Left to try.** Refuse such a row, and ask for a higher `--max-request-bytes` on the target. A target with the limit of its source could
then not restore every backup.

**Test.** `EtcdTargetTest.knownIssueDelayedLargeRowOverwritesAWriteAfterTheRestore`.
