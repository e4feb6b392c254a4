# The test suite on two cores

## Problem

`bin/test` should pass on two cores. On commit 49d48c8e the build and all unit tests passed, and three classes of the multi-process tests failed. None showed a wrong result.

| Class | Cause |
|---|---|
| `BucketRecoveryIT` | With under 15 object versions, an assertion's bounds were inverted. That threw an exception instead of polling again. |
| `MaintenanceIT` | The compactor fell further and further behind. |
| `ChaosIT`, two of three layers | The first round, which has no fault, took over 30 s. |

Every run here used `taskset` on two virtual cores of a 32-core machine, whose other cores were busy to a varying degree.

## MaintenanceIT

The test compacts every 2 s, fails a fifth of the compactor's writes, and returns listings in pages of seven. On two cores a step took 7 s at first and 16 s at the end.
A step covered one interval, so a compactor whose fixed cost exceeds its interval never caught up.

A scheduled step that is behind now lists the next segments and combines intervals. Its span has four bounds:

| Bound | Reason |
|---|---|
| 16 MiB of segments | After an idle period, a span that is bounded only in time could cover hours of heavy traffic and fill the disk. The snapshot schedule also rounds up to whole logs. |
| 1,000 segments | That is one page of a listing, and reading them already outweighs the fixed cost. |
| Twice the previous span | Retention does not count a longer log, because it may hold a jump of the clocks. |
| One interval before a gap in the segments | Otherwise doubling spans would cross such a jump, and retention would count it. |

Each step of a compactor also polled storage 20 times an interval, which was ten times a second here. It now polls four times an interval, and at least every 30 s, as it did at the default interval.

With both changes, steps took 3-7 s, each ended 7-14 s behind the clock, and the class passed in 455 s. The two were not timed separately. `CatchUpTest` covers the first by itself.

## ChaosIT

The first round ends when a payment has committed and the lag is below 4 s. Thirteen servers and the harness start cold, and both cores are saturated from then on.
Of the servers' CPU samples in the first 20 s of that round, 15% were in the compiler, 18% in loading, linking and initializing classes, and 3% in garbage collection.
All servers already used C1 alone and the start-up cache. No method stood out.

The logs and the order of the storage writes showed four causes:

1. **The harness partitioned the cluster by accident.** Its proxies ran on virtual threads, and shared two carrier threads with the workloads. While those loaded their classes,
   no link carried anything. Raft leaders stepped down, and ZooKeeper dropped its clients. The proxies now have platform threads.
2. **Seven servers initialized the AWS SDK and Tink when the first task started.** The owner's claim took 4-12 s, its probes timed out, and it sometimes resigned.
   Servers now do this as they start, with responses from memory.
3. **The copy workload started one JVM after another**, each of which failed because nothing was restorable yet. That took about a tenth of the CPU time. The copy and rollback workloads now
   start after the first round. They still run during every fault.
4. **The first payment took 9 s or more**, while new ones kept arriving. One transaction that changes no value now runs before the task starts.
   At first, the second task could start before that transaction, whose deletes the history lacks. Commit 7681e218 fixed that false violation.

The limits, rates and seed are unchanged, and the base snapshot still runs under payments and churn.

| Variant | First round, s | Runs in which a leader lost its quorum |
|---|---|---|
| Before | over 30, 18, 18 | 1 of the 2 that were checked |
| Fix 3 | over 30 | 1 of 1 |
| Fixes 1 and 3 | 15, 27, 18 | 0 of 3 |
| Fixes 2 and 3 | 23, 15, 22 | 2 of 3 |
| Fixes 3 and 4 | 26, over 30, 21 | 2 of 3 |
| Fixes 1 to 3 | 28, 28, 29; the first checkpoint came after 11-15 | 0 of 3 |
| Fixes 1, 3 and 4 | 20, 27, 15 | 0 of 3 |
| **All four** | 18, 13, 23 | 0 of 3 |

These were prototypes, and those with fix 4 also had `-XX:MetaspaceSize=128m`, which was not kept. The final code took 17 s in one run, and 28 s in one with `--tls`, which `ChaosIT` does not use.
The noise is as large as most differences, and the margin is small. Two cores remain overloaded: in these runs half of the offered writes or fewer committed.

### What did not help

Each is one run, unless it has several figures.

| Attempt | First round, s |
|---|---|
| Fewer polls by the compactor, and a 10 s cache for two of the three reads of a status sample. Both were kept, because they save requests. | 22 |
| The cache of a full [training run](dense-cluster.md) for every server | over 30 |
| The same with `AOTCompileEagerly`. The training would add about 100 CPU seconds. | 18 |
| Compile thresholds at 0.2 | 28 |
| All processes in one session, so that autogroup scheduling does not apply | over 30, over 30 |
| Servers at nice 5, with all four fixes | 27, over 30, 20 |
| Platform threads for the network proxy alone | over 30 |

Wrong guesses: that the load was the cause, although with a quarter of it the round still took 29.7 s; and that the harness lacked CPU priority.

## Result

The suite ran on d36cbdb9, split over four pairs of cores. It did not run as one `bin/test`. The parts add up to about 2 hours and 45 minutes.

| Part | Result |
|---|---|
| Model check, static checks and unit tests | Passed, except one test of `ClonePartitionTest` |
| All 45 classes of multi-process tests | Passed. One test was skipped, because `promtool` was missing. |
| The etcd adapter's tests | Passed |
| On 0d162229: `ChaosIT`, `OwnerKeysetIT`, `TextFilesTest` and the narrow read tests | Passed |

`ChaosIT` passed all three of its runs after the fixes, and `MaintenanceIT` both. `RollbackIT` took 679 and 730 s of its 1,200.

On two cores, the minute of `ChaosIT` leaves time for few faults, so two scripted runs covered the newer kinds:

- `power-cut`, `hung-disk` and `power-cut-cluster` passed.
- With `--tls`, the cluster recovered from `no-memory`, `wrong-settings`, `wrong-certificate` and `metadata-partition`, at 1-4 commits a second. A client's
  request then timed out with "not the leader", which ended the run before its recording was checked. The cause is unknown.

### Open: ClonePartitionTest

In `cloneAtAnotherAddressFormsNoSecondQuorum`, two connected metadata servers of three did not serve within a minute. The class passed six more runs on 0d162229, in 32-66 s.

The log of a slow run shows a loop. The follower connects 0.04-0.55 s before its leader listens, fails, and starts a new round of the election. The leader waits 5 s for it, and
then also starts again. The test's proxy accepts a connection that a real network would refuse, which disables ZooKeeper's own retries. My guess was that this is the whole cause.
But with five attempts 100 ms apart in the proxy, twelve runs still took 41-62 s, so I dropped that change. A real network [can show this loop too](bug-metadata-election-loop.md).
