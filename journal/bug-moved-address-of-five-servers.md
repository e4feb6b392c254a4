# One of five metadata servers stayed in its quorum after its address had moved

**The problem.** A clone of a metadata server may vote once [three of its four peers have reached it](bug-metadata-clone-second-quorum.md). Only a leader that was one of those three
disconnected the original. Otherwise the original kept acknowledging writes until its own next check, 2 s later or never if it was cut off from the three. ZooKeeper counts both
processes as one voter, so the leader, the original and one peer were a quorum, and so were the clone and two other peers. `MovedAddressTest` showed it as an expected failure.

## Options

The other options were rejected by reasoning, and not built.

| Option | Verdict |
|---|---|
| Support only one or three servers | Five are what survives a dead server and a crash |
| Require the leader's confirmation | A new run cannot tell who leads, and there may be no leader |
| A confirming peer disconnects from its leader | The peers leave and return one at a time, and the leader never loses its quorum |
| It also refuses that leader's epoch from then on | One election for each restart. A lone confirming peer stays out until the next election. |
| The same, with a peer that was cut off during an election | It leaves epoch 7, and then joins epoch 8, which the original had joined before anyone reached the clone. The two quorums are back. |
| **A peer follows only a leader that it has told of the superseded run** | Chosen |

## Design

- Before a peer confirms a new run, it reports the superseded one to its leader. If the leader does not answer, the peer leaves it.
- Each follower makes the same report whenever it joins a leader, after it has connected and before it acknowledges anything. It also states its own run.
- The leader disconnects a follower whose run is reported, and refuses that run's next report. The follower then exits. A leader that is reported itself exits.

Every quorum of the earlier run includes a confirming peer, and so has a leader that knows. Reporting after the connection closes a race that three servers had too: the original could pass
its check, and connect just after the leader had disconnected it. The hook is `QuorumPeer.setCurrentEpoch`, which a follower calls just before it acknowledges its leader.

The report is a new field of an existing request. A leader of release 0.6.0 ignores the field and answers, so a rolling upgrade needs no version check, and has the old behavior under such a leader.

## Cost

No election. One more call to the leader for each follower, in each election and at each restart of a peer. A follower needs to reach its leader's election port as well as its quorum port.
A report has the last 100 superseded runs of each server, so that a server that restarts all day does not outgrow the message.

In a rolling upgrade of five real servers from 0.6.0, with stops and kills in both releases, all five served 1.3 to 1.6 s after each of 11 restarts. The epoch changed only when the leader restarted.

## What remains

The peers keep runs in memory. A peer that restarts and then never reaches the original has nothing to report, which takes a second faulty server.

## Tests

`MovedAddressTest.oneOfFiveServersLeavesTheQuorumThatItsCloneJoins`, and `PeerRunsTest`.
