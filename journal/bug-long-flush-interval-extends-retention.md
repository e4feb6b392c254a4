# A long flush interval made the window six times the retention

A model that tested the restore tools ran a task whose flush interval was six compaction intervals. With a retention of 18 s, the window was 108 s.

Compaction cuts such a flush interval into one regular log and one long log. Retention does not count a long log, because it can hold a jump of the clocks, so it counted one sixth of the time.
The logs alone cannot tell this from repeated jumps, which `RetentionTest` requires not to count. The compactor now takes the flush interval from the registry, and counts spans of that length.
It leaves one of them uncounted, so that a jump that hides in one expires no more than before.

`backup truncate` and a second copy have only the storage, so they still kept too much. The compactor now records a long flush interval in `window`, and a copy takes it over.
`RetentionTest.truncationAndACopyCountLongFlushIntervals` shows it. A backup that no compactor has ever maintained lacks the record.

A model also saw `--retention 999999d` fail every step with "long overflow". The count now stops at the epoch. `RetentionTest` has both cases.
