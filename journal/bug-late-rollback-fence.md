# A delayed duplicate rollback left a range read-only for good

Found by a model that tested the recovery tools.

## Symptom
A slow rollback command continued after a second one had finished and the region had moved. It fenced the range in the new group and failed.
`--abort` crashed with `NoSuchElementException`, and nothing else lifted the fence.

## Cause
The command did not clean up when it failed to record its decision. An abort stopped at the first group that had finished, so it never reached
the late fence, and then assumed that every remaining part had a plan.

## Fix
The command cleans up after that failure too. Once a group has finished, an abort goes on through all groups: those of the plan are prepared
and refuse it, so it drops only late fences. The plan that an abort completes now excludes such groups. It used to include every group with a
fence, which would have committed the late command's writes. It costs nothing.

## Test
`ClusterRollbackTargetTest.abortLiftsALateFenceOutsideThePlanAndDropsItsWrites`.
