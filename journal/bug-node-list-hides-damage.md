# `node list` hid a damaged replica

**Found by** a model that tested the store with disk faults.

**How it showed.** A node logged a damaged replica and failed its health check, but `node list` showed no failure.

**Cause.** Placement pinged only the nodes that led no group or were behind, and assumed an empty answer from the rest.

**Fix.** It pings every live node.

**Cost.** One call for each node, and up to 1 s more while a node is frozen.

**Test.** `ReplicaRepairTest.keepsTwoDamagedReplicasUntilEachCanBeRebuilt`.
