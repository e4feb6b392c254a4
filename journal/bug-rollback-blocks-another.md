# A rollback that waited for a dead group blocked another

Found by a model that tested the guards of the recovery tools.

## Symptom
While one tenant's rollback waited for a group without a quorum, a second tenant's rollback in a healthy group never applied, and its keys
could be neither read nor written.

## Cause
Each group had one driver, which always took the oldest prepared rollback and stopped at its failure.

## Fix
Each group has one driver for each prepared rollback. Two rollbacks in a group now share its throughput.

## Test
`ClusterRollbackTargetTest.rollbackThatWaitsForAnotherGroupDelaysNoOther`.
