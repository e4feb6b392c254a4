# The test suite on two cores

## Problem

`bin/test` should pass on two cores. It ran on commit 49d48c8e under `taskset`, on two virtual cores of a machine whose other 30 were saturated.
The build and all unit tests passed in about 25 minutes. Three classes of the multi-process tests failed.

| Class | Cause | State |
|---|---|---|
| `BucketRecoveryIT` | With under 15 object versions, an assertion's bounds were inverted. That threw an exception instead of polling again. | Fixed |
| `ChaosIT`, two of three layers | The first checkpoint took over 30 s, before any fault. | Open |
| `MaintenanceIT` | The compactor fell further and further behind. | Open |

Neither open failure was a wrong result.

## ChaosIT

Fifteen processes start cold, and the load starts with them. Each node took about 0.35 of a core, the harness 0.3, and each other server about 0.1.
Only half to three quarters of the offered writes committed. The base snapshot waits for the first flush reports, and its first file came 19 s after the task had started.

My guess was the load. With a quarter of the writes and churn, the first checkpoint still took 29.7 s, and every later round recovered within 5 s.
So most of the time is the start of the JVMs. Waiting for the first checkpoint before the load starts might help, but the main task's base snapshot would then
not run under load. The test is unchanged.

## MaintenanceIT

The test compacts every 2 s, fails a fifth of the compactor's writes, and returns listings in pages of seven. On two cores a step took 7 s at first and 16 s at the end.
A step covers one interval, so a compactor whose fixed cost exceeds its interval never catches up. With the default interval that cost is negligible.

Doubling the span while the logs are small would remove the fixed cost. I did not build it: after an idle period, one long span could cover hours of heavy traffic and
fill the compactor's disk. A span needs a bound in bytes, from the listing.
