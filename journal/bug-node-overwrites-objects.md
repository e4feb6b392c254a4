# On MinIO, a node's credentials can overwrite backup objects

**Open.** Release 0.5.0 documented it as a limit. A model that reviewed the journal and the manual listed it as a bug.

**How it shows.** A PUT without a condition replaces a segment. Without versioning, its times can no longer be restored.

**Cause.** The right to create an object includes overwriting it, and the tested MinIO release [lacks the condition
key](deleting-history.md#rights-and-reports) `s3:if-none-match`.

**Left to try.** Add the condition to the policies once MinIO supports it. Until then, enable versioning.

**Test.** None is expected to fail. `StoragePolicyIT.versioningKeepsASegmentThatNodeCredentialsOverwrite` performs the overwrite in a
versioned bucket.
