# A read whose answer took over 2 s never completed

Found by a model that tested the Java client. A scan of 20 MB over a 10 Mbit/s link failed with "no response". So did the checksum
of a million overwritten keys, which a model that tested recovery also found.

## Cause

After `client.attempt_timeout` the client discarded the pending answer and sent the read again, behind that answer. Pages only
grew. The node limited a page by its bytes, although each overwritten row costs a lookup in the history.

## Fix

The client still tries another replica, but keeps the pending read for 10 s, and uses it if it returns to that node. A scan halves
its pages after a slow round. The node counts 512 bytes for each lookup in the history.

## Cost

An unused answer stays in memory for 10 s or until the next read after that. Scans of overwritten rows take more pages.

## Test

`SnapshotTest.usesAResponseThatArrivesAfterTheAttemptTimeout` and `ScanTest.historyLookupsCountTowardMaxBytes`.
