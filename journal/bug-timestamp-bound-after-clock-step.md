# Timestamps went back after a clock step and a metadata loss

Found by a model that tested the known limits. All clocks stepped 60 s forward, a commit was acknowledged, and all servers crashed
within 0.9 s. With an old metadata disk and corrected clocks, a read missed that commit.

## Cause

Placement copied the bound to its own disk only every 0.9 s. That covers a steady clock, since the bound leads by 2 s, but not a
step.

## Fix

The leader saves the first bound of its process, and each bound after a forward step of over 0.5 s, before it uses it. After a
step it also waits one read interval, so that the standbys copy it.

## Rejected and remaining

Saving every bound would make all timestamps depend on one disk. Detecting a step from the distance between two bounds would delay
every failover, so the wall clock is compared with the monotonic one.

A standby that cannot reach the metadata servers during that interval still lacks the bound.

The first version failed the renewal if the bound could not be saved. A model that tested the fix showed that one full or hung
disk then stopped all commits, and the server kept its term. The save now has a timeout of 0.9 s and only logs a failure, so such
a server has no copy.

That fix had a race. The same scenario had passed several times, and then failed at a load average of 86. The clock is read after the bound has
been replicated. If it stepped during that write, the leader saved a bound from before the step, and used the next one without saving it. Both bounds after a step are now saved.
Before this change the scenario failed in 2 of 6 more runs. Their server logs were gone, so a save that exceeded its timeout could also explain them.

## Cost

Two renewals after a forward step each take 0.9 s, and timestamps can pause meanwhile.

## Test

`BoundCopyTest.firstBoundAndBoundAfterAClockStepAreSavedBeforeTheyAreUsed`, `boundAfterAClockStepDuringTheReplicationOfThePreviousOneIsSaved`.
