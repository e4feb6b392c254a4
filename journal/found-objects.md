# The owner finds every object, in one state machine

## Problem

A node was restarted with an empty directory at the path of a `file://` task, as after a missing mount. Its uploads
succeeded, so it reported them and committed its cursors. The checkpoint advanced, status was clean, and `export --to
latest` failed for good. The owner took "my PUT succeeded" to mean "a restore will find it".

The class that made this decision, `TaskDriver`, mixed it with I/O. It had no unit test, and the simulation ran a
second owner of its own.

## Options

| Option | Result |
|---|---|
| The node checks a marker object | A copy of the backup has the marker |
| The node reads the newest checkpoint around each PUT | The reads and the PUT can reach different locations |
| The owner checks only each node's newest object | An earlier one can be elsewhere |
| The owner checks every object, and cursors follow the PUT | Safe, but the store discards what must be uploaded again |
| The owner checks every object, records the offsets, and cursors follow that record | Chosen |

An exhaustive model with two locations has a counterexample for each of the first four.

## Decisions

**A report relies on footers too.** A restore decodes a delta from the footers back to the last full report. An idle
run adds no offsets, so a check of offsets alone would accept a report whose parent is elsewhere. The agent therefore
lists that chain as well. A new owner checks up to 30 objects a node. Forcing a full report for each new subscription
would cost fewer requests but one more flush in every failover; objects that combine many nodes make the chain cheap.

**Each update decodes to the whole list.** The first design sent only new names and let the owner accumulate them. An
owner that dropped a run's state would then have judged a later report on a part of its objects.

**A hole is uploaded again, even below the cursor.** Release 0.4.0, or an owner in a current copy, moves cursors past
what this location records. Listing the log would find those segments, at a cost that grows with the stall, and not
those that are only in the copy. The changelog is also held by the published checkpoint, so the node can resume below
its cursor. That fails if the store has truncated records that the task does not need. The common case is a base
snapshot that began under 0.4.0, so a run that began before protocol version 2 is trusted in a stream that was never
recorded. In any other such case the task stalls.

**A rejected node waits before it uploads again.** Otherwise a wrong owner would make all nodes repeat a growing
backlog. The node compares its copy of `checkpoint.json` with the owner's epoch and revision, and the owner raises the
revision after each rejection. This check decides only liveness. The wait counts as a pending upload, so the existing
status and handoff needed no new detector.

**The location with more leaders wins.** "Resign if a standby finds a missing object" would hand the task to a standby
on the host of the one wrong node.

**Feedback is a call about once a second, not one for each publish.** At 300 nodes and 10 publishes a second the latter
is 3,000 calls a second. The cost is that a new leader uploads about one more second of records again.

## Measured

One pair of runs of `bench lag --nodes 3 --rate 1000 --flush-interval 250ms --duration 25s`, side by side on 32 cores at
a load average near 100. At that load only the medians can be compared. The cost at 300 nodes, and with the latency of
a cloud's storage, is not measured.

| Build | p50 | p99 | Maximum |
|---|---|---|---|
| 0.4.0 | 0.311 s | 0.671 s | 0.710 s |
| With the check | 0.317 s | 0.526 s | 0.966 s |

In `chaos --faults node-wrong-location` on the same machine, faults of 35 s and 6 s raised the maximum lag to 5.7 s and
6.0 s, against 3.7 s without a fault. The history checker found no violation.

## What failed

The write that only records offsets raises the revision even if it adds nothing. `CheckpointStore` ended its loop only
when a transition was already applied, so this one never ended. The first run of the simulation hung on it.

When storage reverted `checkpoint.json` past the store's retention, the owner saw a hole and rejected the runs. The
nodes could not read the hole, so they stopped reporting, and status said `no_report` instead of `history_unavailable`.
`StallDiagnosisIT` caught it. Such a run is no longer rejected.

The state machine never attempts an illegal write, unlike the simulation's former owner. Several planted bugs in
`CheckpointTransitions` and the agent are now masked by that second guard, and name a unit test as their check.

## Inherited segments on a copy

A new owner skips the check of segments that `checkpoint.json` lists as found. At first it also added their offsets. Simulation seed 1532 then
failed: a cursor moved to 34 while the original object recorded `[10, 10)`, in a run with owners on a copy that has no log. By reading, such an
owner had extended its offsets from the inherited list alone. A segment now skips its check only if its offsets are known already, and all 2,000
seeds pass. The defect had passed those seeds earlier, with other random draws.
