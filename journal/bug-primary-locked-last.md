# A reader aborted every attempt of a live client's large transaction

Found by a model that tested the Java client. A transaction of 60 MiB over a 100 Mbit/s link, whose shortest key sorted last,
never committed while another client read one of its keys.

## Cause

Prewrites were sent in key order, so the primary could be locked last. Heartbeats renew only the primary lock, and the other locks
expired after 3 s.

## Fix

The primary is the first key of the first prewrite.

## Rejected and remaining

Waiting for the primary's answer before the other prewrites would add a round trip to every commit. A primary that waits for
another transaction's lock for longer than `client.lock_ttl` can still be rolled back.

## Cost

One list of the keys for each transaction.

## Test

`TransactionTest.locksThePrimaryInTheFirstOperation`.
