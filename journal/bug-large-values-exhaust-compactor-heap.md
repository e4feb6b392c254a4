# Garbage collection ran out of heap with values of 1 MiB

A model that tested the restore tools compacted 320 MiB of such values with a heap of 256 MiB. Compaction succeeded, but every garbage collection ended in `OutOfMemoryError`.

The check before a deletion fetched 64 blocks in one request, which its comment called 4 MiB. A block holds at least one value, so it was up to 64 MiB, and 16 requests ran at once.
A request now ends at 4 MiB of stored bytes, and one runs for each 64 MiB of heap, up to 16. Below 1 GiB of heap the check is therefore less parallel.
`GarbageCollectionTest.checkOfAFileWithLargeValuesLimitsEachRequestByBytes` shows it.

Merges still budget a fixed size for each open input, in `CompactedState` and `ExternalSorter`. No failure has been seen there.
