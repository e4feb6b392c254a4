# Reads of a large transaction's keys stalled its group

Found by a model that tested the Java client. With 100 reads a second of the keys of a prepared transaction of 100,000 keys, 980
of 1,001 reads failed, and the checkpoint lag reached 155 s.

## Cause

Each blocked read pushes the transaction, and each push rewrote all its locks in the group: 70 to 90 ms on the apply thread of
each replica.

## Fix

A push is stored once for the transaction, and `LockTable` applies it to each lock that it returns. It is written into the locks
before a lock with a lower bound is added, and a transaction with locks outside the held regions is pushed lock by lock. Answers
and snapshots are therefore exactly as before, and no protocol version is needed.

## Rejected and remaining

Pushing only the key that blocked a read would help neither scans nor older clients.

## Cost

One more hash lookup for each lock that is read.

## Test

`LockPushTest`, which measures the allocation of a push and not its time.
