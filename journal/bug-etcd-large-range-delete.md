# One large range delete stalls an etcd backup

**Open.** Found by a model that tested the etcd backup.

**How it shows.** After one delete of 650,000 keys, a sidecar with a heap of 256 MB made no progress, and etcd used a whole core. The
machine was heavily loaded. The same keys in 100 revisions took 5 s.

**Cause.** A revision above `MAX_WATCH_RESPONSE_BYTES` is requested in fragments, which etcd builds in quadratic time. `WatchStream` gives
up after 60 s, and the next attempt starts over.

**Left to try.** Keep a fragmented watch while its member answers, or derive the deletes from paged reads of the keys before and at that
revision.

**Test.** None. A reproduction takes over five minutes and 2 GB.
