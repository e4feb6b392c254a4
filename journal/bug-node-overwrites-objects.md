# On MinIO, a node's credentials can overwrite backup objects

**Open.** Release 0.5.0 documented it as a limit. A model that reviewed the journal and the manual listed it as a bug.

**How it shows.** A PUT without a condition replaces a segment. Without versioning, its times can no longer be restored.

**Cause.** The right to create an object includes overwriting it, and the tested MinIO release [lacks the condition
key](deleting-history.md#rights-and-reports) `s3:if-none-match`.

**Attempts.** RELEASE.2025-01-20 refuses each of these conditions on `s3:PutObject`, both in a bucket policy and in a session policy:

| Condition key | Answer |
|---|---|
| `s3:if-none-match`, in either spelling | invalid condition key |
| `s3:ObjectCreationOperation` | invalid condition key |
| `s3:ExistingObjectTag/NAME`, to deny a write over a tagged object | unsupported condition key for the action |

So the sample policies cannot have the condition: MinIO would refuse the whole policy. Enable versioning until it gains the key.

**Test.** `StoragePolicyIT.knownIssuePolicyCannotRequireAConditionalWrite` shows the refusal, and
`versioningKeepsASegmentThatNodeCredentialsOverwrite` performs the overwrite in a versioned bucket.
