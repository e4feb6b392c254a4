# A sidecar could fail a healthy task, or resign for ever on slow storage

Both were found by models that read the sidecar, and reproduced only in tests.

**A stale scan.** A sidecar that paused during the base snapshot resumed after another had finished it and etcd had compacted that revision. It
failed every task with that start time. It now fails only a task whose checkpoint has no publication.
The test is `SidecarRecoveryTest.scanOfACompactedVersionFailsOnlyATaskWithoutItsBaseSnapshot`.

**Slow storage.** Opening a stream takes several requests, and counted as one pending upload. If they took over 10 s together, each sidecar resigned
before its first flush. The age now restarts at each response, but not in a retry, which may fail at the same request again.
The test is `StoredStreamReaderTest`.
