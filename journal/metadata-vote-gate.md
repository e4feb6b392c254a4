# Gating the vote of a metadata server

ZooKeeper trusts every disk. On 0.4.0, one server that restarted on an old copy while the current server was paused
elected a lagging peer, and the nodes then deleted every replica of a group. One flipped bit in an older log did the
same: ZooKeeper takes a bad record for the end of that file, goes on with the next, and serves old data under a current
zxid.

## The rule

A started server votes only after it has a **floor**: the highest accepted epoch and newest log position among enough
peers to meet every quorum that it was part of. It then helps to elect only a candidate at or above the floor.

| Option | Result |
|---|---|
| Copy the newest peer's files before starting | Needs a transfer from a running server, and duplicates ZooKeeper's own synchronization. |
| A floor on the election's result | Chosen. ZooKeeper transfers the data, and the gate exchanges three numbers. |
| A new port for the gate | Every deployment would need new options and firewall rules before its upgrade. |
| The election port | Chosen. A negative protocol version marks the gate's requests, and 0.4.0 just closes them. |

Without a floor, a server presents the zxid of an empty disk. ZooKeeper then lets it join only a leader that a quorum of
the others follows. That is the usual restart, and it is also the rolling upgrade, with no code for older servers.

## Five servers

The model for three servers treats a commit as one step. For five, I modelled one write whose acknowledgements arrive
one at a time, with atomic elections, one lost disk and symmetry reduction. Two clauses of the three-server rule do not
carry over as written.

- **"Three of the other four" is not enough if they still follow a leader.** The leader keeps an acknowledgement that
  the restarted server has lost. Three peers report that they lack the write, one of them then receives it, and it
  commits on two disks. Only peers without a leader count.
- **One holder of the shutdown record is not enough.** A start that hears three peers can miss the holder, whose record
  later vouches for an old disk. The record goes to exactly two peers and both must return it, so every start consumes
  at least one copy. For three servers that is the one holder again. A peer also drops a record when it tells its
  server who leads, since that is a start too.

With two stops and up to three epochs:

| Variant | Result |
|---|---|
| The full rule | Holds in 401,461 states |
| Two answers suffice | Loses a committed write |
| Followers' answers count | Loses a committed write |
| One holder | Loses a committed write |
| Two holders, of which one suffices | Loses a committed write |
| Joining a leader keeps the records | Loses a committed write |

The search with three stops had not finished after 8 minutes.

Elections are not atomic in ZooKeeper. With five servers, an epoch that only the restarted server and one unreachable
candidate had accepted is in no answer. So [three answers count only after the candidate's 5 s limit](bug-five-servers-miss-an-epoch.md).

## The override

It must void the replicas' shutdown records before any node can read one. A deletion after the quorum forms would race
with the nodes, so the override moves the epoch into the next block of 65,536, and a record counts only within its own
block. The jump also keeps a returning server's lost writes from sharing zxids with new ones.

## Wrong guesses

- I expected the first transaction of an epoch to expose a skipped log through its digest. On a running cluster the
  mismatch showed only at the second, so the check now waits for the first transaction that has a digest. My unit test
  had passed, because it gave every transaction one.
- Treating every digest mismatch as damage is simpler, but a false mismatch would be in every server's log, and one
  power cut would then set all disks aside. Only a mismatch that begins at an epoch's start counts.
- An overridden empty server voted, and the leader still timed out. It ignores a follower whose epoch or zxid is -1.

## Election sockets

ZooKeeper never times out an election connection, so after a partition of 60 s nothing committed for another 50 s of
TCP backoff. A server without a leader now closes those connections every 2 s. In one run with the same
partition, commits resumed 1.1 s after it healed, and the lag was under 4 s after 3.0 s.

## Clones

The first check for a duplicate made a process exit if a peer reached another one at its address. A clone therefore joined while the original was
unreachable. `ClonePartitionTest` then split the ensemble into {leader, clone} and {original, third}. Both sides acknowledged a write to one znode, and
returned different values. That permits two placement leaders and two owners; the effect on commits was not run.

A process now needs a peer's confirmation that it is at its address. Until then it has no floor, so it cannot be elected, and it discards the result of each
election. Checking only on followers was rejected: a server that cannot open connections would win every election and get no follower.

That leaves an address that moves while the original is cut off, which gave a second quorum in the same test. Each server now remembers the last
run that it reached at each address, and is asked for it after every election. That call ends when enough peers for a quorum have answered, so a paused peer adds
no timeout to a failover. Without an answer the server goes on, because it would otherwise stop on a one-way link. The memory does not survive a restart, and nothing removes an original
from a running quorum before its next check. Closing those needs the run ID in ZooKeeper's own handshake.

The first upgraded server has no peer that can confirm it. It joins a leader that closes the gate's requests, as 0.4.0 does. A timeout does not count.

One `chaos` run with TLS and seed 1, at a load average above 100, had no violation in eight metadata faults. The lag reached 1.4 s across a kill of ZooKeeper's
leader, 2.4 s across its pause, and 2.9 s across its clone during a pause.
