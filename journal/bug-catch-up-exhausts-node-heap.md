# Replicas that caught up together could exhaust the heap

**Found by** a model that looked for memory budgets that are not divided. No crash was reproduced.

**Cause.** Each follower could hold a twelfth of the heap in entries that it had not applied. With `store.groups_per_node = 4`, twelve
replicas could take all of it.

**Fix.** A quarter of the heap is divided among a node's replicas. A follower that is over its share refuses further committed entries until it has
applied some. Lowering SOFAJRaft's own limit was rejected: that also counts uncommitted entries, and a follower that refuses those can keep a new leader
from ever committing.

**Cost.** None at the default of one group for each node, where the share is the old limit.

**Test.** `CatchUpMemoryTest`.
