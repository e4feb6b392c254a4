# A request that named a secondary key as the primary split a transaction

Found by a model that tested the guards against wrong input. `kv outcome` with the second key of a prepared transfer printed
`aborted`. The client then committed, and the store and the backup had the debit without the credit.

## Cause

Rollback, commit, check and heartbeat took the key in the request for the primary. A rollback then removed all locks of the
transaction in that group, while the real primary stayed pending.

## Fix

All four compare the key with the primary that the locks of the transaction name, and refuse another one. That changes how an
entry applies, so it depends on protocol version 3 in the entry.

## Rejected, and a second fix

A comparison with only the first lock would make locks unresolvable if a faulty client named two primaries, so any lock may supply
the key.

A group without locks of the transaction cannot know its primary, so at first an ID that named such a key was still answered
`aborted`. A truncated ID or the wrong cluster's configuration was enough for that.

A checksum in the ID was the first idea. Clients of 0.5.0 could not have parsed it, and unknown outcomes are most likely during an
upgrade. It was not needed: a client sends a commit only after the primary is locked, so the primary of every unknown outcome has a
lock, a commit or a rollback record. `resolveOutcome` now looks for one first, and throws if there is none. It looks with a heartbeat
that extends nothing. A check would have been wrong, because below `gc_ts` it takes the caller for a holder of a lock and records a rollback.

## Cost

One or two lookups in memory for each of these requests. `resolveOutcome` takes a second round trip for an undecided transaction.

## Test

`PrimaryKeyTest`, and `KvServiceTest.refusesTheOutcomeAtAKeyOfAnUninvolvedGroup` and `refusesTheOutcomeOfATruncatedId`.
