# A resolve with a stale timestamp committed below the checkpoint

Found by a model that tested the guards against wrong input. A client of `kv.proto` resolved a secondary key with the `commit_ts`
that it had requested, and not the later one in the answer. The write landed below a published checkpoint, and an export lacked
it.

## Cause

The group compared the timestamp only with the lock's `min_commit_ts`, which stopped bounding the watermark when floors and stored
locks were added. It believed every stated status: also a commit of a pending primary, a rollback of a committed transaction and
an invented push.

## Fix

The leader adds a checksum of `start_ts` and the status to each answer of a primary. A resolve that returns it is proposed at
once. For any other, `OperationValidator` reads one affected lock behind a read barrier, asks that lock's primary, and refuses a
contradiction. A stated rollback rolls the primary back first. The Java client computes the checksum itself for a rollback before
any commit, so it can still unlock keys while the primary's group is down.

The check precedes the proposal, so replicas apply entries as before. Clients of 0.5.0 pass the status on with its unknown fields.

## Rejected and remaining

Confirming only a commit at or below the closed timestamp is racy, because that timestamp can rise before the entry applies, and
it would add a round trip to many correct commits. A rollback request alone cannot confirm an old rollback, whose record has
expired, so a check comes first.

The checksum has no key, so a client can forge it. A client that forgets a transaction before it has resolved all keys, or that
requests a commit below a secondary's `min_commit_ts`, is still believed.

A model that tested the first version found two regressions. During an upgrade, a push from a primary of 0.5.0 has no checksum,
and was refused if the writer had meanwhile removed its primary lock; the read failed. Such a push is now skipped. And the
rollback of a 0.5.0 client left healthy keys locked while the primary's group was down. A rollback of named keys is now applied
unconfirmed in that case, so a wrong one is not detected then.

## Cost

One hash for each answer of a primary and each resolve. A status without the checksum, which includes the own rollback of a 0.5.0
client, takes a read barrier and one or two entries in the primary's group, or 2 s if that group is down.

## Test

`KvServiceTest.refusesAStatusThatContradictsThePrimary` and `statedRollbackOfASecondaryRollsBackThePrimary`.

**Open.** `KvServiceTest.knownIssueForgedStatusChecksumSplitsATransaction` shows a forged checksum. A key that only the nodes know would
prevent it, but a client could then not unlock keys while the primary's group is down. It would also stop no client that lies: that role can overwrite
the same keys, or forget a transaction early. The guarantees assume that no process lies, and the checksum is there for mistakes.
