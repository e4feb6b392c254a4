# Region growth could exhaust the heap of each owner in turn

Release 0.5.0 documented it as a limit. A model that reviewed the journal and the manual listed it as a bug.

**How it showed.** The coverage of the only running task outgrew the heap. The owner exited, and its successor built the same coverage.

**Cause.** `HeapBudget` [kept one live task](task-memory.md) of any size, because no other task would gain from its suspension.

**Fix.** That task is suspended too, above 80% of the heap less 64 MiB, but never below the common limit of 55%. Commands and status then
keep working, and status names the cause. The fixed part matters in a small heap: one of 128 MiB had run out at 65%.

**Cost.** A task between that limit and the real one now stalls although it might have fitted. The limit for large heaps is not measured.

**Test.** `HeapBudgetTest.suspendsALastTaskThatExceedsTheHeap`. The stall itself remains, and `knownIssueAdmittedTaskIsSuspendedOnceItOutgrowsTheHeap` fails as expected.
