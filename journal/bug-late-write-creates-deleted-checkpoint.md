# A deposed owner's write creates a deleted checkpoint again

This bug is open. A model that tested the documented limits held one PUT of a paused owner in a gateway, let the standby publish,
deleted `checkpoint.json` and released the PUT. MinIO RELEASE.2025-01-20 ignores `If-Match` on a missing key, so the checkpoint and
the epoch fell. After a removal, the state went back to `running`.

| Option | Why it was not built |
|---|---|
| `task start` refuses such storage | It would refuse the MinIO of `cluster up`, and conda-forge has no later one. |
| Another request that fails on a missing key | None is known that both replaces the content and tests the old one. |
| A create-only record of the removal | It cannot stop the write either. Every reader would need another request, and every bucket policy another name. |

The harm is smaller now. Tidemark [no longer provokes the deletion](bug-aborted-put-deletes-checkpoint.md) at a timeout. The
current owner [claims the old version again](bug-reverted-checkpoint-stalls-owner.md) and publishes over it. A removed incarnation
has no owner, so it publishes nothing more, but it shows as running until `backup close`.

`S3ObjectStoreTest.knownIssueDelayedReplacementCreatesADeletedObject` fails as expected.
