# The `wrong-location` fault left the fault model

## Problem

`chaos --destinations 2 --round wrong-location:coordinator-leader:12s` once reported a violation of `FINAL_LIFECYCLE`. A removal
was acknowledged while the real `checkpoint.json` said `running`. Readers resolved it to `removed`, through the mirror.

## Cause

The fault redirected a running process inside the storage proxy, so one storage handle reached two locations. The logs and the
recording show this sequence:

1. The fault began during the owner's term. The wrong location came to hold a mirror, from which the owner created the missing `checkpoint.json` there.
2. The owner wrote the removal to the wrong location. The nodes read `running`, so `task remove` waited for 10 s, as designed.
3. The fault ended. The owner wrote `removed` to the real mirror, without writing the real `checkpoint.json`.
4. The nodes now read `removed`, so the final copy was created and the command succeeded.

`CheckpointStore` mirrors a removal only after the same handle has read or written it. Step 3 therefore needs a read from one location
and a write to the other. The logs do not name the caller. The time fits the owner's update of the list of destinations, which runs every 10 s.

[The owner's checks](found-objects.md) assume that a writer's handle has one location, and no request can verify that. A real process keeps
its endpoint until it restarts, and a replaced directory gives it a new handle. The fault was wrong, and the product is unchanged.

## Options

| Option | Result |
|---|---|
| Write `checkpoint.json` whenever only the mirror has the removal | Satisfies the checker, but stores a checkpoint from another location, and every other sequence of requests can still be split |
| Let the checker accept a removal in the mirror | Weakens the check for all faults |
| Refuse requests for a moment before the fault ends | Retries and cached versions outlast any gap |
| Restart the process at both ends of the fault | The target loses its term, so an owner is rarely in the wrong location |
| Restart a coordinator or compactor at the end of the fault | Chosen |

The start needs no restart, because from then on the process writes nothing to the real location. A node needs none, because it writes
neither `checkpoint.json` nor `window`. The restart follows the round's other faults, which may stop the same process. The checks and
limits are unchanged. The fault no longer tests that a coordinator or compactor recovers without a restart.

## Checked

A run with two destinations had five rounds: the owner twice, the compactor, a node, and a coordinator that was also killed. It found no
violation. The original violation needs the fault to end between two requests, and was not reproduced.

`ChaosIT` was suspected of drawing this fault, but does not reach it. With its seed, `wrong-location` is the seventh storage round,
and the first five take more than the run's minute with their recoveries. `WrongLocationIT` covers the fault.
