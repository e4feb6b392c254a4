# A client of 0.4.0 follows a reused address into another cluster

**Open.** Release 0.5.0 documented it as a limit. A model that reviewed the journal and the manual listed it as a bug.

**How it shows.** The server of the other cluster handles its reads and writes.

**Cause.** That release states no cluster in its requests, and `ServerIdentityInterceptor` accepts such clients so that they keep working.

**Left to try.** Refuse unidentified clients in a later protocol version. Until then, a certificate authority for each cluster prevents it.

**Test.** `ProcessIdentityTest.knownIssueUnidentifiedClientWritesToAnotherCluster`.
