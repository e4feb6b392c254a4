# A parallel scan returned the wrong rows

Found by a model that tested the Java client. `scan(ranges).parallel().skip(n).limit(m)` returned an arbitrary subset.

## Cause

Guava's `Streams.stream(Iterator)` creates a stream without an encounter order.

## Fix

The spliterator is `ORDERED`.

## Cost

None.

## Test

`SnapshotTest.parallelScanKeepsTheKeyOrder`.
