# A read whose answer took over 2 s never completed

Found by a model that tested the Java client. A scan of 20 MB over a 10 Mbit/s link failed with "no response". So did the checksum
of a million overwritten keys, which a model that tested recovery also found.

## Cause

After `client.attempt_timeout` the client discarded the pending answer and sent the read again, behind that answer. Pages only
grew. The node limited a page by its bytes, although each overwritten row costs a lookup in the history.

## Fix

The client still tries another replica, but keeps the pending read for 10 s, and uses it if it returns to that node. A scan halves
its pages after a slow round. The node counts 512 bytes for each lookup in the history.

The same mistake was left in writes. A later tester could not commit 6 MB over the same link: each prewrite was sent again behind its own first
copy, 40 to 77 MB in all. A late answer to a prewrite is now used too.

That commits in 14 to 27 s at 10 Mbit/s. At 5 Mbit/s, or with small socket buffers, the [locks expired instead](bug-heartbeat-behind-prewrites.md).

The same tester found that the first fix failed on a path that queues over about 2.4 s of data, such as a tunnel at 3 Mbit/s. The probe of the
connection waited behind the answer, so `PathSelector` replaced the connection, with the answer in it. Each received part of a response now restarts
that wait. Switching relays off was first written down as a way around, wrongly: a direct connection is replaced regardless.

## Cost

An unused answer stays in memory for 10 s or until the next read after that. Scans of overwritten rows take more pages.

## Test

`SnapshotTest.usesAResponseThatArrivesAfterTheAttemptTimeout`, `TransactionTest.usesTheAnswerToAPrewriteThatArrivesAfterTheAttemptTimeout`, `PathSelectorTest.keepsAConnectionOnWhichALargeResponseArrivesSlowly` and `ScanTest.historyLookupsCountTowardMaxBytes`.
