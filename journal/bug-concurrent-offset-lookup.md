# A lookup that changed its map

`ShardedStoreTest` failed once on a CI machine with a `ConcurrentModificationException`. The kept output had no stack.

I guessed at the shutdown of a sidecar and of the coordinator, read every `close` method, and restarted both about 400 times without a failure. Fifteen runs of the test on two cores passed too.
On all cores, 2 of 12 runs failed. `StoredOffsets.findHole` created an entry for an unknown group, and the deletion of segments calls it from 128 threads.
A sharded source always has such a group: its directory, which stores no offsets. A group without writes does the same in the bundled store.

The step failed and was retried. A torn map could also have hidden a group, which keeps a segment and never deletes one. Lookups no longer write.
`bin/test` now repeats the top of each failure's stack at the end of its output.
