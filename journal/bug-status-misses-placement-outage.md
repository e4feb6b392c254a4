# Status did not name an unreachable placement service

**Found by** a model that [audited release 0.5.0](audit-0.5.0.md), with no placement server at a configured address.

**Cause.** Status shows a group's feed error only for a range that some report has named. A group that gets no timestamp sends no first report.

**Fix.** A range without a report also shows the first feed error of any group.

**Standbys.** The same audit found that only a server's own log showed a placement server's failing disk, and nothing a standby's reused address.
These faults block no task, so they belong in `node list`. For that command, the placement leader now calls every placement server and coordinator by name, and a placement
server answers with the error of its latest write. A call names its recipient, so another process at the address counts as no answer.

The existing probe of a standby's duties was not used: on a coordinator it writes to every task's storage, which a reader must not cause. The check is a request of its own,
because together with the nodes' probes it could exceed the client's 3 s for one attempt. A leader of 0.5.0 ignores the new field and reports no fault.

**Cost.** `node list` and `node wait` take up to 1.5 s longer while such a server is silent. A cluster that only backs up another store has no placement server, and so no such check.

**Tests.** `BlockerExplainerTest`, `WriteMonitorTest` and `StandbyFaultIT`.
