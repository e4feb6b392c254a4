# A region returned with older rows, and no log named it

**Found by** a model that retested [the repair of a released region](bug-repair-erases-released-region.md).

**How it showed.** A region left a group, took a put and a delete, and came back in entries that an override then lost. The old value and the deleted key
were served again. The manual said that such a region comes back empty, and told the operator to search the logs, which had nothing.

**Cause.** The repair logged the ranges that it erased or created, but not those that it held again.

**Fix.** It logs them as an error, less the keys of which another group has a later copy. The manual names both messages.

**Rejected.** Erasing the old rows. They are the only copy of everything that did not change, and the rest of the group also continues from that time.

**Limit.** If both moves are in the lost entries, no group has a trace of them. The region then lacks writes like any other of that group.

**Test.** `RegionRepairPlanTest.namesTheKeysOfAnInstalledMoveThatNoOtherGroupHolds`.
