# Three checks of the metadata could be outdated when they were used

Release 0.5.0 documented them as limits. A model that reviewed the journal and the manual listed them as bugs. No run has shown one by chance.

## Another cluster's ZooKeeper

**How it showed.** A process checked `/cluster` in [a session of its own](process-identity.md), and then connected. With a proxy that changed its target in between, it wrote to the other cluster.

**Fix.** The client resumes the session that has read `/cluster`, which only that ensemble knows. Curator's factory must not block, so it first gets a client that
never connects. That one opens and checks the session, and then expires.

**Rejected.** A check in `HostProvider.onConnected`. Under TLS the client has sent its queued writes by then.

**Test.** `IdentityTest.newSessionIsNotOpenedInAClusterThatTakesTheAddressAfterTheCheck`.

## A late registration

**How it showed.** A node of 0.5.0 had checked the [protocol version](version-handshake.md), and a proxy delayed its registration until version 3 was active. It then served.

**Fix.** The released programs cannot be changed, so ZooKeeper refuses their write. The activation restricts `/members` and its records to sessions that present a fixed
credential, reads the members again, and only then raises the version. If it finds an outdated one, it lifts the restriction, also one that an interrupted activation has left.
The node now exits with `NoAuth`.

**Remaining.** A compactor of 0.4.0 [does not register](bug-upgrade-ignores-old-compactor.md).

**Test.** `MetadataClientTest.outdatedProcessCannotRegisterAfterTheActivation` and `interruptedActivationDoesNotKeepAnOutdatedMemberFromRestarting`.

## A metadata server whose address has moved

**How it showed.** It stayed in its quorum beside its clone until its own check of the address was answered. That took up to 2 s, or without end if it could open no new connection.

**Fix.** A peer that reaches a later run of a server closes its replication connection to that server. The earlier run must then pass the check that follows each election.

**Cost.** A peer that reaches a restarted server only after it has joined disconnects it once.

**Remaining.** The peers remember runs only in memory, and with five servers the leader need not be among those that reach the clone.

**Test.** `MovedAddressTest`, whose `knownIssueOneOfFiveServersLeavesTheQuorumThatItsCloneJoins` shows what remains.
