# A delayed put of a very large row could overwrite a write after an etcd restore

Found by the model that fenced the writes of a restore into etcd. A value was within about 50 bytes of `--max-request-bytes`. Its put
arrived after the restore had ended, and replaced a later write of that key.

## Cause

The value leaves no space for the comparison with the progress key, so `EtcdTarget.writeLargeRow` checked in one request and wrote in another.

## Fix

The put cannot be fenced, so the end of the restore is. A fenced transaction creates `/tidemark/unfinished-restore-put`, the put is sent once,
and its answer deletes that key. The transaction that deletes the progress key requires it to be absent.

A model that retested this restored several oversized values. The first refusal interrupted the next put, which left the key behind. No put
begins after a refusal now, and a resumed restore reports the key before it writes.

## Rejected

Refusing such a row would stop every restore of it into a target with the source's limit. A lease as the fence takes up to 10 bytes, which the
largest values lack too, and its revocation deletes the key if a duplicate has attached it again.

## Cost

If the put gets no answer, or the command dies during it, the operator must restart the target's members and delete that key. Such rows are
written one at a time. Release 0.5.0 does not know the key.

## Test

`EtcdTargetTest.noRestoreEndsWhileThePutOfALargeRowMayArrive` and `noRestoreEndsAfterThePutOfALargeRowIsUnanswered`.
