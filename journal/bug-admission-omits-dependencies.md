# Admission did not count the dependencies between groups

Found by the model that [added the dependencies](bug-half-transaction-after-short-rollback.md).

**How it showed.** By calculation: a task of 3,000 groups was admitted at about 450 MiB, and can need 755 MiB more once every group has shared a transaction with every other.
The owner would then suspend a task that it had just admitted.

**Cause.** The projection built a task's coverage from a sample of regions, without any transaction.

**Fix.** The sample states the number of groups, and admission adds 88 bytes for each ordered pair to each task.

The choice of tasks to suspend still counts only real dependencies. With the worst case there, a new owner would suspend three of the four tasks that release 0.5.0 admits at
3,000 groups, and never learn that they fit.

**Cost.** A heap of 4 GiB admits 34 tasks instead of 40 at 300 groups, and one instead of four at 3,000. Each coordinator lists the groups every 10 s.

**What remains.** While a task stalls, each leader change adds dependencies. The owner counts those every 2 s.

**Test.** `HeapBudgetTest.admissionCountsTheDependenciesOfEveryPairOfGroups`.
