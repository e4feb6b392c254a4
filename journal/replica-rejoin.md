# Rejoining with an empty or old disk

## Problem
Raft is safe only if a member remembers its term, its vote and what it acknowledged. A commit on {a, b}, then b's disk
replaced, then an election among {b, c}, loses the commit. An old copy of a disk cannot be told from a normal restart.

## Options
The check is `RejoinTest`: three replicas over loopback gRPC, with silent partitions and erased or rolled-back disks.

| Option | Result |
|---|---|
| Plain SOFAJRaft | 6 of 8 tests fail. In two random runs, an entry acknowledged at position 180 was missing from a final list of 148, and one at 1,183 from a list of 930. |
| A marker file that detects an empty disk | Not built: an old disk has the marker. |
| Refuse votes in `RaftMetaStorage` | Not built. In the source, `electSelf` raises the term before it asks the storage, so a gated replica would still depose leaders. |
| Withhold votes in the transport, but accept entries | 1 of 8 fails. |
| Withhold votes and acknowledgements until every other member has answered | All pass. Chosen. |

The last step matters because a deposed leader can collect a quorum from the wiped replica: a leads term 1 and is paused,
b and c commit in term 2, c is wiped, a resumes, and c accepts a's entries at the same indexes. The test for it asserts
only that c does not acknowledge. The short random run did not produce the full sequence.

## Wrong guesses
- **"Catch up from a confirmed leader" looked like a separate, more available path.** With three members, a leader that a
  quorum confirms without the restarted replica is both other members. The two rules are one, except in a partial
  partition. With five, a majority of answers is not enough, because the candidate that holds the forgotten vote may be
  outside it. So members always hear everyone, and only a node that is not yet a member relies on a majority.
- **Bootstrap seemed to need a flag.** It does not: all members answer with an empty log.
- **One survey seemed enough.** A leader must report its in-memory last entry, because it counts acknowledgements for
  entries that it has not synced. If it then crashes, no log ever reaches that entry. The survey therefore repeats until
  the replica has rejoined, and keeps the lowest requirement of any complete round.

## Bugs found
- **A lost `InstallSnapshot` call stalled a follower for six hours.** The timeout is long so that a large group can be
  copied, and heartbeats kept the stream healthy. The 4-round test passed; with 30 rounds, 2 of the 4 seeds that finished
  hung. Each response now says whether an installation is in progress, and the leader fails its call if none is. After
  that 6 of 6 seeds passed, and the new path ran 8 times. Command:
  `./mvnw test -pl kvstore/replication -am -Dtest=RejoinTest -Dsurefire.failIfNoSpecifiedTests=false -Dtidemark.rounds=30 -Dtidemark.seed=2`.
- **A node whose log failed to open would never shut down.** Found by reading: SOFAJRaft's shutdown waits for a thread
  that `init` never started. The log and the term file are now opened first.

## Cost
With one member down, restarting a second stops the group until the first returns or an operator overrides it. The
override can lose writes and reuse changelog offsets, so it fails every backup task first.

## Two erased disks
The first rule let a group continue from one remaining disk, and a test asserted that as a feature. But the survivor may
lack entries that the other two committed and the agent uploaded. The group would reuse those changelog offsets for new
writes, and the backup would be wrong with no error. A majority stores a term before any entry exists, so a majority
with no term beside a non-empty log proves the loss. The group now waits for the override, which fails the tasks first.
Old copies of disks were handled later; see [disk-rollback.md](disk-rollback.md).
