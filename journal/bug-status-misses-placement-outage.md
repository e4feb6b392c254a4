# Status did not name an unreachable placement service

**Found by** a model that [audited release 0.5.0](audit-0.5.0.md), with no placement server at a configured address.

**Cause.** Status shows a group's feed error only for a range that some report has named. A group that gets no timestamp sends no first report.

**Fix.** A range without a report also shows the first feed error of any group.

**Open.** No command lists the standbys, so only their logs show a failing disk or an address that another process has taken.
Status reports what blocks a task, and these faults block none. Naming them needs a health request to each placement server and coordinator.

**Tests.** `BlockerExplainerTest` shows the fix. Both tests of `StandbyFaultIT` fail as expected.
