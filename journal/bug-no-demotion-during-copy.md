# A voter that died during a member's copy was not demoted

**Found by** the model that built [demotions](dead-node-restart.md), which listed it as a limit.

**How it showed.** For as long as a new member copied its data, a dead voter stayed a voter. A crash of a second node then left the group waiting for an operator.

**Cause.** SOFAJRaft allows one change of the voters at a time, and the copy is part of it. The thread that demotes was also blocked in that change.

**Fix.** That thread now watches the voters while it waits. If one is due for demotion, it [cancels the catch-up](bug-transfer-during-catch-up.md). The next step demotes
the voter and repeats the change, and the download resumes.

**Cost.** The demotion comes up to about 4 s later than without a copy, and the copy pauses meanwhile.

**Tests.** `VoterReconcilerTest` and `CatchUpTest.demotesADeadVoterAfterCancelingACatchUp`.

## Waits that stay

| Wait | Why |
|---|---|
| A second crash before the demotion | An intact disk and an older copy of it look the same, and only the dead node may have the commits in between. Electing could lose them. `node list` prints `NAME has restarted and waits for [NODE]`, and the manual gives the override. |
| Slow `fsync` on two nodes | Every quorum includes one of them. Only not syncing would help. |
| Segments fail while the test upload passes | Not fixed. A larger probe would not help, because S3 refuses a create-only PUT of an existing object before its body is sent. A probe under new names would leave objects that a node cannot delete. |
| The progress thread is blocked | Not fixed. It takes no lock of a store or of Raft, and a second watchdog could block in the same way. |
| Clients reach a leader by no path | Not fixed. The leader cannot tell that from having no clients. |
| A rebuild starts over at a leader change | Not fixed. Each leader has other files. The files of each former leader are kept, and a return to the preferred leader waits for the download. |
