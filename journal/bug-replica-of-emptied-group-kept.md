# A removed replica of a group without regions was never deleted

**Found by** a model that read the check before a replica's deletion.

**How it would show.** A node is drained while it is down, and one of its groups has moved all regions away. The node keeps that replica's files for good.

**Cause.** An old table can form an empty group with a real one's ID, so a leader without regions proved nothing, unless it shared a member with the
running replica. A restarted node does not run that replica.

**Fix.** A leader also proves the removal if its group has ended a move, because it then had a region. The replica of a group that never had one stays, and holds no rows.

**Test.** `StaleGroupTableTest`.
