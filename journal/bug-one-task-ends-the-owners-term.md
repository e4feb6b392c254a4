# A fault in one task's storage ends the owner's term for all tasks

**Open.** A model that compared the manual's pages found the contradiction: a fault in one task should not delay another, but an owner that cannot write one task's checkpoint
resigns if a standby can. The successor then rebuilds the coverage of every task, which takes as long as any [planned failover](failover-time.md).

**Cause.** One election covers all tasks. Keeping the term would stall the faulty task for as long as the fault lasts, although a standby could publish it.
Avoiding both needs an owner for each task. That was not attempted.

**Test.** `StorageFaultLimitsIT.knownIssueStorageFaultOfOneTaskEndsTheTermOfAnother` fails as expected.
