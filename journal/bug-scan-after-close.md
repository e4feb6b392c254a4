# A scan on a closed client blocked for 30 s

Found by a model that tested the Java client. It then failed with a retryable error that blamed placement.

## Cause

A call on a closed channel fails like one to an unavailable server, and the route lookups of scans retried it.

## Fix

`RouteLoader` checks before each attempt whether it is closed.

## Cost

None.

## Test

`SnapshotTest.scanOnAClosedClientFailsAtOnce`.
