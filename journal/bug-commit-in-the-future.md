# A commit with a future timestamp stopped changelog truncation

Found by a model that tested the guards against wrong input. One commit a year ahead was accepted. The key could not be written
again, the changelog was never truncated, and tasks failed.

## Cause

The state machine has no clock, and nothing before it bounded a timestamp. Each changelog chunk carries the highest commit
timestamp so far.

## Fix

The leader compares the start, commit and push timestamps of a write with its last timestamp from placement plus the monotonic
time since. For a higher one it fetches a new timestamp, and refuses the write if that is still lower.

## Rejected

An exact check would add a call to placement to every commit. The estimate admits a lead of one round trip and 5 ms.

Expiry times are not limited. That was first listed as a remaining bug, but a limit would protect nothing: a client can renew a lock for
as long as it likes, and `client.lock_ttl` has no maximum. An expiry time never becomes a commit timestamp or a watermark. Such a lock
delays only other writers of its key, and `kv outcome` ends it.

## Cost

A comparison for each write. A node that has no timestamp yet, or whose estimate is behind, makes a write wait for placement.

## Test

`KvServiceTest.refusesTimestampsInTheFuture` and `lockThatExpiresInAYearDelaysNoReadAndCanBeEnded`.
