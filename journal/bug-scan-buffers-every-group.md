# A scan buffered 4 MiB for every group

Found by a model that tested the Java client, without any fault. `kv scan` with a heap of 128 MB ran out of memory on 48 groups whose regions of 900 kB alternated.

**Cause.** The group with the next key is read even if the buffer of 32 MiB is full. Its response also covered its later regions, and those rows stayed in the buffer.

**Fix.** While the buffer is full, a response of over 512 KiB covers only one range. A scan so holds about 36 MiB, and up to 512 KiB and one row for each group.

**Rejected.** Growing the responses only within one region: the last page of each large region would still reach into the next. Always asking for one range: 600,000 small regions would take as many requests in turn.

**Cost.** With a full buffer and small regions, about twice as many requests, each of them smaller.

**Test.** `SnapshotTest.scanOfInterleavedRegionsBuffersLittleOfEachGroup`.
