# A reader could move the cluster's time ahead

Found by a model that tested the guards against wrong input. A process with a reader certificate requested batches of 65,536
timestamps. The time was 54 s ahead after 45 s, a restore to a wall time lacked a payment, and a restart of placement stopped all
commits.

## Cause

Each such batch uses 0.25 ms of timestamps, and the bound followed the last timestamp.

## Fix

Placement refuses a batch of over 1,024 timestamps that would start more than 1 ms after its clock, and a smaller one after 20 ms.
The two limits keep a caller of large batches from starving other clients. Clients already back off and retry after
`RESOURCE_EXHAUSTED`.

## Rejected and remaining

A limit that is fixed at the highest clock reading would soon stop all timestamps after the clock has stepped back. It therefore
keeps rising at half the rate of the monotonic clock.

## Cost

None below 262 million timestamps a second.

## Test

`TimestampOracleTest.largeBatchesNeitherOutrunTheClockNorStarveSmallOnes`.
