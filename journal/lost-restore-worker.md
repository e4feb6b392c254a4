# A lost node costs a restore only its own share

## Problem

Each worker holds sorted records that no other has. The loss of one failed the attempt, and the next attempt downloaded, proved and sorted the whole log again,
because every segment spans most keys. Among 300 nodes, a loss during a restore is likely.

## Options

| Option | Verdict |
|---|---|
| Store every sorted run on two nodes | Doubles the temporary space and traffic of every restore. |
| Open a second session for the lost share | A node allows two sessions, and each would take its own quarter of the heap. |
| Add the lost share to the existing sort | Rewrites all of a survivor's runs, and must not overlap with a load that is still running. |
| **A numbered further input in each session** | The finished inputs stay readable. A worker merges its inputs when it serves a page. |

The command records which worker read which intact files. After a failed call it probes all workers. If one is lost, the others read its files again, and
the remaining slices are distributed anew. Running loads may finish first: they read from the earlier set of workers, so they are complete or fail.
The proof is not repeated, so a file that is damaged or missing in the second read fails the attempt, as every loss did before.

## A wrong answer in the first draft

The draft finished the new inputs only if the ledger still had files of a lost worker. A second loss, of a worker without files, could interrupt that step after the
ledger was cleared. The loads would then have omitted the records of the first worker, with a checksum that agreed with the target. It was found by reading, before any commit.
Loads now start only with a set of workers for which that step has completed. `WorkerPoolTest` kills up to two of four workers at seeded calls, and checks that every slice sees every file.

## On a cluster

One of three nodes was killed early in the load of 2.2 GB, on four cores of a saturated machine. The old code read, proved and sorted a second time and the new code did not, and both
had the same checksum. **Both took 48 s**, in one run each at different loads: with three nodes the lost share is a third, so the gain needs a larger cluster, which was not run.
A node that was paused for 25 s was treated as lost, and that restore was exact too. After the kill, the node caught up by downloading the files of its missed entries.

## Costs

- The command keeps the name of every file that it has scanned, and the records of joined locks.
- The lost share is read for all ranges, also the loaded ones.
- A node that returns takes no work until the next attempt.
- With a worker of release 0.6.0, a loss still restarts the attempt.
