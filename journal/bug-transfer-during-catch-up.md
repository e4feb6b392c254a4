# A leader could not hand off while a replica was catching up

**Found by** a model that tested the store with disk faults.

**How it showed.** A leader found its snapshot damaged while it sent it to a learner. It could not fill the learner, could not be rebuilt
with only one other voter, and every transfer failed with "Changing the configuration". The handoffs for SIGTERM and for stalled uploads were refused in the same way.

**Cause.** SOFAJRaft refuses a transfer during a membership change, and extends the change's catch-up for as long as heartbeats are answered.

**Fix.** A transfer first cancels the catch-up. SOFAJRaft has no call for that, so the leader stops sending to the added node, and the change
fails within two election timeouts. The next leader starts it again. Forcing an election instead was rejected: with two voters and a busy
leader, the successor's log is behind, and it loses.

**Cost.** Such a transfer takes up to two election timeouts longer, and the new leader sends its own snapshot from the start.

**Test.** `CatchUpTest.transfersLeadershipWhileAJoiningReplicaCannotCatchUp`.
