# Two checks of the metadata can be outdated when they are used

**Open.** Release 0.5.0 documented it as a limit. A model that reviewed the journal and the manual listed it as a bug.

**How it shows.** A process of 0.4.0 that has connected just before the protocol version rises [still registers](version-handshake.md). And
a process can open a session with another cluster's ZooKeeper, if that [takes the address](process-identity.md) just after the check. No run
has shown either by chance.

**Cause.** The read of `/cluster` and the step that depends on it are separate requests.

**Left to try.** Read the members again after the activation, and report an outdated one. Read `/cluster` through each new session before
any other request.

**Test.** `MetadataClientTest.knownIssueProcessOfTheFirstVersionRegistersAfterTheActivation`, in which the current client writes the member
record of 0.4.0. The second race has none.
