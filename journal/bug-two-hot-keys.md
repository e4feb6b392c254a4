# A transfer between two hot keys starved

Found by a model that tested the Java client. With four writers on each of two keys, 1 of 10 transfers between them aborted after
30 s, while every younger payment committed.

## Cause

An attempt reserved one key. Younger writers of the other committed first, and the transaction then changed queues, or stayed in
one if its client did not know that the other key was hot.

## Fix

A transaction also reserves each key that has caused two of its conflicts, up to eight keys in all, in key order.

## Rejected and remaining

The first version kept only the keys known to be hot. The test showed that a client learns this only from a reservation, which it
never requested for the second key.

## Cost

Such an attempt holds one key while it waits for the next, for at most the grant timeout of 1 s.

## Test

`TwoHotKeysTest`.
