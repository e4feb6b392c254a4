# A node that died before its group's first election could not be drained

**Found by** a model that tested the store with process faults.

**How it showed.** A fourth node was killed just after placement had planned its group. That group had no leader for good, `node drain` timed out, and
`node remove --force` failed every task, although the group had never had a write.

**Cause.** A new group needs the answer of every member, and only a leader carries out a replacement. The override took the two waiting replicas for restarted ones.

**Fix.** If a member of a new group is drained or due for replacement, the other two have no term, and no member has recorded an entry, placement drops it
as an override does. An override reports no risk if no survivor has a term, because a majority stores one before the first entry.

**Cost.** None. The group stays without a leader until the drain or `store.replacement_delay`, and holds no keys meanwhile.

**Test.** `UnelectedGroupTest`.
