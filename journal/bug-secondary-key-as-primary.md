# A request that named a secondary key as the primary split a transaction

Found by a model that tested the guards against wrong input. `kv outcome` with the second key of a prepared transfer printed
`aborted`. The client then committed, and the store and the backup had the debit without the credit.

## Cause

Rollback, commit, check and heartbeat took the key in the request for the primary. A rollback then removed all locks of the
transaction in that group, while the real primary stayed pending.

## Fix

All four compare the key with the primary that the locks of the transaction name, and refuse another one. That changes how an
entry applies, so it depends on protocol version 3 in the entry.

## Rejected and remaining

A comparison with only the first lock would make locks unresolvable if a faulty client named two primaries, so any lock may supply
the key.

A group without locks of the transaction cannot know its primary. An ID that names such a key is still answered `aborted`,
although nothing is removed.

## Cost

One or two lookups in memory for each of these requests.

## Test

`PrimaryKeyTest`.

**Open.** `KvServiceTest.knownIssueOutcomeAtAKeyOfAnUninvolvedGroupIsAborted` shows the remaining case. A checksum in the transaction ID
would expose an edited key.
