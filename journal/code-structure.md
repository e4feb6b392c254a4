# Code structure: what is shared, and what is not

The modules were written in parallel, against agreed interfaces. The result had repeated logic and dependencies in the
wrong direction.

## Finding it

A line-based duplicate detector was of little use. Its matches were mostly protobuf fields and option declarations of
the same shape. The real repetitions were one idea in different words, and only reading found them. A scan for
unreferenced members found none.

| Repeated | Now |
|---|---|
| Polling, backoff and waiting for a future | `runtime.concurrent` |
| Replacing a file atomically; one version did not sync the directory | `TextFiles`, which does |
| The span, union and intersection of range sets | `KeyRanges` |
| The lowest timestamp of a watermark | `Watermark` |
| Running an external program; scraping metrics | `Programs`, `MetricsScraper` |
| Connecting in the `region` and `group` commands | `AdminCommand` |
| The cluster set-up of seven node test classes | `InProcessCluster`, a JUnit extension |

## Direction

Maven's module graph hid two problems:

- `cli` depends on `testkit` for its benchmarks, so `kv apply` and `restore` had come to use test classes.
- The cycle rule matched `io.tidemark.(*).(*)..`, which skips the root package of each module. There were 16 cycles
  between a root package and a subpackage, 15 of them because the root held both shared helpers and the assembly code.

`ArchitectureTest` now rejects both. Moving the helpers changed only imports, but in over 100 files. Commits that were
written meanwhile merged without a conflict and then did not compile, so compile again after the last rebase.

## Left separate

| Similar code | Why |
|---|---|
| The Failsafe retry policies | Each caller retries different failures for a different time, and the policy is already one library call. Reversed in 0.5.0: `RetryPolicy` replaced Failsafe, `Poller` and `Backoff`, which handled interrupts differently. |
| `LeaderCaller` and `PeerLeaderCaller` | They follow the redirects of different protocols, and find the leader from different sources. |
| The polling loop of `RecoveryMonitor` | It defines a fault test's limit, which a change to a shared helper must not move. |
| The history checker's copies of product rules | It must share no decision with the code that it checks. |
| The 68-line `FaultInjector.injectFault` | It is one flat, exhaustive switch. Splitting it would lose the compiler's check that every fault is handled. |
