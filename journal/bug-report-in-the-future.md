# A report with a timestamp up to 2 s in the future passes validation

**Open.** Release 0.5.0 documented it as a limit. A model that reviewed the journal and the manual listed it as a bug.

**How it shows.** The owner merges the report, so a faulty node can raise its ranges above the current time.

**Cause.** `ReportValidator` compares with the replicated [upper bound](checkpoint-ownership.md#future-timestamps), which leads the issued
timestamps.

**Left to try.** Hold a report until a timestamp from placement has passed it. That makes merging depend on the placement leader, and a
false timestamp below the current time would still pass.

**Test.** `ReportValidatorTest.knownIssueAcceptsAFutureTimestampBelowTheBound`.
