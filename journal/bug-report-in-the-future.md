# A report with a timestamp up to 2 s in the future passed validation

Release 0.5.0 documented it as a limit. A model that reviewed the journal and the manual listed it as a bug.

**How it showed.** The owner merged the report, so a faulty node could raise its ranges above the current time.

**Cause.** `ReportValidator` compared with the replicated [upper bound](checkpoint-ownership.md#future-timestamps), which leads the issued
timestamps.

**Fix.** `IssuedTimestampBound` fetches a new timestamp instead. Waiting for placement without a limit would hold back the last reports
before a placement failover, and stall an owner that is cut off from placement alone. So after 100 ms it uses the replicated bound, until
that request has ended.

**What remains.** The old margin applies while placement does not answer the owner. A false timestamp in the past is never detected.

**Cost.** Most batches of reports wait for one timestamp request, which the tasks share. The owner no longer reads the bound every 2 s.

**Test.** `IssuedTimestampBoundTest`, which also has the expected failure for what remains, and `BundledSourceStoreTest` with a real placement server.
