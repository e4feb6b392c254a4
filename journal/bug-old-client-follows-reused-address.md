# A client of 0.4.0 follows a reused address into another cluster

**Open.** Release 0.5.0 documented it as a limit. A model that reviewed the journal and the manual listed it as a bug.

**How it shows.** The server of the other cluster handles its reads and writes.

**Cause.** That release states no cluster in its requests, and `ServerIdentityInterceptor` accepts such clients so that they keep working.

**Why it stays.** Such a request holds nothing that tells one cluster from another: group IDs start at 1 and timestamps follow the clock in both. So a server can
only refuse every unidentified client. That would break the promise that these clients keep working, and every program that uses `kv.proto` directly. A
certificate authority for each cluster prevents it, and so does any later client.

**Test.** `ProcessIdentityTest.knownIssueUnidentifiedClientWritesToAnotherCluster`.

Release 0.7.0 [refuses such a client](minimum-peer-release.md).
