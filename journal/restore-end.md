# The end of a restore, and which command resumes it

## Transactions that span a restore
A transaction read an absent key, the restore loaded 1000, and the transaction then committed 1. Restored versions keep their old
commit timestamps, so nothing conflicted, and the ranges refused only timestamps below the restored time.

| Option | Result |
|---|---|
| Ingest with a fresh commit timestamp | Writers conflict, but a reader of erased history still changes its answer. |
| Refuse timestamps below the start of the restore | Groups are reserved one by one, so a later transaction can still have seen an empty range. |
| Refuse timestamps below one that is fetched after all fences | Chosen. The existing Raft command carries it, so no format changes. |

The cost is that the target cannot be read at the restored time any more.

## Resuming
`--to latest` used to resume any restore of the same backup, also one to an explicit time. Comparing only with the current checkpoint
would make a restore from a live source impossible to resume. The restore's state therefore records which keyword chose its time.

The state also records the storage URL, so that a restore that is committing can finish without its bucket. The task name alone
would let a command for another bucket report success. Aborting at that point stays impossible: some groups may have taken writes.
