# A jump of every clock expires a time early

**Open.** Release 0.5.0 documented it as a limit. A model that reviewed the journal and the manual listed it as a bug.

**How it shows.** With a retention of 20 s and a compaction interval of 5 s, a jump of 5 s leaves only 15 s of elapsed time restorable.

**Cause.** `RetentionLimit` skips only an unusually long log. A shorter jump looks like elapsed time, and the storage's clock confirms it if
it jumps too.

**Left to try.** Keep two more compaction intervals, which covers one jump, or record a monotonic duration with each log.

**Test.** `RetentionTest.knownIssueShortJumpOfEveryClockExpiresATimeEarly`.
