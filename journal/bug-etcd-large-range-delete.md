# One large range delete stalled an etcd backup

Found by a model that tested the etcd backup. After one delete of 650,000 keys, a sidecar with a heap of 256 MB made no progress, and etcd used a
whole core. The same keys in 100 revisions took 5 s.

## Cause

A response above `MAX_WATCH_RESPONSE_BYTES` is requested in fragments, which etcd builds in time quadratic in their events. `WatchStream` gave up
after 60 s, and the next attempt started over. The fingerprint of each process requested the same revision.

## Fix

Once the fragments hold 10,000 events of one unfinished revision, `RevisionWatch` skips it. `LargeRevisions` then derives it from paged reads at
that revision and the previous one, and keeps only the deleted keys. Its fingerprint has only the puts, as after a compaction. The case now catches
up in about 75 s, on four shared cores.

A model that retested this ran three tasks, whose readers each kept all keys, and both sidecars ran out of heap. They now share one result.

Waiting longer alone was rejected: all fragments take minutes for each process, and their parsed events exceed the heap.

## Remaining

A commit must fit into the heap. Above 60% of it, the reader stalls with a message that names the size, so that a larger heap continues the task. The
limit ignores what each further task needs for its own records.

## Test

`LargeRevisionTest`, whose `knownIssueReadsADeleteThatExceedsTheHeap` shows what remains.
