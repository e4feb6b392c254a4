# One dead node and one restart

## Problem
A restarted replica asked every other member for its term and last entry before it voted. With one node dead, any restart
of a second therefore stopped their common groups, although every running disk was intact. The only way out was
`node remove --force`, which failed every backup task. In a fleet of 300 nodes, one is nearly always down.

## Options

| Option | Verdict |
|---|---|
| A "clean shutdown" file on the replica's disk | Unsafe: an old copy of the disk has the file too. |
| Trust the index that each node records every 10 s | Unsafe: it lags behind commits, so it can show a loss but never rule one out. |
| A shutdown record in ZooKeeper | Built. It does not help after a crash. |
| Demote the dead member | Built. It does not help for the first seconds, or if the restart comes first. |
| Replace the dead member at once | Copies whole groups after every short outage, and the group is exposed until the copy ends. |

The two mechanisms cover each other's gaps. What remains is a crash within about 4 s of a death, and a voter's death while
the third member is a learner. No rule can recover from those unaided: the survivors cannot tell them from a lost disk.

## Decisions
- **A learner is a replica that the Raft configuration omits.** SOFAJRaft has learners, but by its source it rejects a
  configuration in which one node is an old voter and a new learner, and it never changes the type of a running replicator.
  Our log format also has no field for them. Removal and re-addition already use joint consensus, and the addition first
  catches the node up without counting it. The cost is that a learner receives no entries until its promotion starts, which
  is within a second of its first answer.
- **A member with a shutdown record is not demoted.** The first plan demoted every silent member. That turns each step of a
  rolling restart into a group of two voters, and a death during that step into a wait for an override.
- **A record also answers other replicas' surveys.** Otherwise the previous decision would leave "one node stopped, another
  crashes" waiting. The record is the answer that the member would give, so it adds no new kind of step to the rule. It
  must be read before the other answers of the round: a leader can commit an entry that it has not written itself, and then
  only a follower's later answer shows it.
- **The gate closes before the state is read.** SOFAJRaft's disk thread can finish an append, and acknowledge it, after its
  shutdown has reported completion. Responses are therefore refused from the moment of closing, and the record is taken afterward.
- **A record is used only once some peer has answered.** A replica that finds no confirmed leader makes every task check for
  lost entries. Using the record at once would do that in each step of a rolling restart.
- **The override decides from the newest surviving log.** Before, each survivor reset its own configuration if that lacked
  a majority. With learners, a stale configuration is normal, and two survivors could each have made itself the only voter.

The periodic index records stay. They detect two lost disks, which neither new mechanism does.

## What SOFAJRaft needed

| Behavior | Consequence | Remedy |
|---|---|---|
| `readIndex` counts only the new voters in joint consensus | A deposed leader served stale reads. `ReadBarrierTest` fails without the remedy. | Reads wait until the configuration is stable. |
| A pre-vote is refused for a candidate outside the local configuration | An old disk from the time of an earlier demotion would never vote for the only other voter. | It is granted if the candidate's log is newer and no leader is known. |
| An added voter is probed before the wait for it is registered | By the source, an early response leaves the change pending until the next write. It was not observed. | Responses are held until the call returns. |
| `resetPeers` changes the log's last configuration in place | A second survivor saw the new voters, found one of them restarted, and failed the tasks without need. A test found it. | A survivor acts only if it waits for a lost voter of the newest log. |

The gate had a similar defect. It refused a vote with an error, so a candidate in a lower term never learned the term. With
three live members someone else raised it; with two, nobody would. The refusal now carries the term.

## Measurements
`tidemark chaos --faults dead-node-and-restart,dead-node-and-crash --duration 80s --seed 1 --nodes 3 --rate 200
--churn-per-minute 200` found no violation. It ran once, on 32 cores with a load average above 40. With three nodes, every
group is without a quorum while the second node restarts, so the lag includes the start of its JVM.

| Second fault | Maximum lag |
|---|---|
| A clean restart right after the death | 7.7 s, 9.9 s |
| A crash 7 or 8 s after the death | 6.9 s, 6.2 s |
| A crash 5 s after the death | 12.0 s. It probably preceded a demotion, so that a group waited for the dead node. |

## Wrong guesses
- The first read test issued one barrier after the new member had rejoined, and passed without the fix, because the joint
  entry came later. It now issues barriers until the leader steps down.
- Committing an empty entry looked like the simplest read barrier for joint consensus, but every state machine would have to
  accept it, also on nodes of the previous release.

## Limits
SOFAJRaft allows one change at a time, and catching up a new member is part of it. A demotion therefore
[cancels the copy first](bug-no-demotion-during-copy.md).
