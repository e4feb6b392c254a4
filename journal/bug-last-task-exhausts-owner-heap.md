# Region growth can exhaust the heap of each owner in turn

**Open.** Release 0.5.0 documented it as a limit. A model that reviewed the journal and the manual listed it as a bug.

**How it shows.** The coverage of the only running task outgrows the heap. The owner exits, and its successor builds the same coverage.

**Cause.** `HeapBudget` [keeps one live task](task-memory.md) of any size, because no other task would gain from its suspension.

**Left to try.** Suspend even that task once its count approaches the whole heap, so that status and commands keep working.

**Test.** `HeapBudgetTest.knownIssueKeepsALastTaskThatExceedsTheHeap` shows the decision, without exhausting a heap.
