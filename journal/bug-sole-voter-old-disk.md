# A sole voter's old disk overwrote two intact replicas

**Found by** a model that tested the store with disk faults.

**How it showed.** A cluster grew from one node to three. The first node restarted on a copy of its disk from before the
growth. It led at once, took the other two for learners, and truncated their logs. All 200 keys were wrong, and `node wait` exited 0.

**Cause.** The rejoin gate filtered vote messages, and a sole voter sends none: SOFAJRaft elects it inside `init`, and
again on the election timer. The gate also polled only the voters of the newest log, which was the old disk's own.

**Fix.**
- No replica campaigns before it has rejoined. Until then its own peer ID has another `idx`, so SOFAJRaft finds it in no configuration.
- While the newest reported log ends in a configuration of one voter, every replica of the group table must answer, the voter
  must show no loss, and that log must hold every recorded entry. The voter's shutdown record replaces the answers, as it does elsewhere.
- An override stops waiting for those nodes too. Without that, the wait would have had no way out.

**Wrong guesses.** SOFAJRaft's election priority looked like the intended switch. It stops only the timer, and `init` ignores
it. Polling the whole table for every configuration would block each group that has a dead learner.

**Cost.** A sole voter that crashes while another replica is joining waits for that replica or an override. A group's only
replica no longer serves from a disk that lacks a recorded entry. It waits for the right disk.

**The way out.** A model that retested the fix found that such a replica had no override, because `node remove --force` refuses a last replica.
`group override` now declares its disk lost and keeps the node, which starts the same override.

**A gap in that command.** A model that retested it started the node on the disk that had been declared lost. Its discarded log was longer than the recorded index, so it led at once, and 50 of 50 later writes
were gone. The record named the node as a survivor, and both disks have that name. Such an override now names no survivor, and the disk that continues gets its number. An only replica
with an earlier number waits like any old disk, and one with other members sets its files aside.

**Tests.** `SoleVoterTest`, `OnlyReplicaOverrideTest`.
