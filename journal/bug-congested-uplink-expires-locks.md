# A congested uplink expires a live client's locks

**[Fixed later](live-client-locks.md).** The transaction aborts or times out; no run showed a wrong result.

A model that tested clients limited one client's uplink with `tc`. At 5 Mbit/s and default settings, a transaction of 3 MB committed in two runs of five, and one of 6 MB in none of four.
At 10 Mbit/s, 6 MB committed in three of three. With a `client.attempt_timeout` of 25 s, 9 MB committed in one run of eight.

## Cause

`PathSelector` takes the congested connection for a failed one, and switches to a relay within about 4 s. The relay uses the same uplink, and the queued bytes are sent again.
The longer timeout for large requests guards only the replacement by a direct connection.

Heartbeats have their own stream, but share the TCP connection. Its send queue held 0.5-1 MB, which is 3-5 s. That this expires the locks was inferred, not shown.

## Possible fix

Apply the longer timeout to relays too, and give heartbeats a connection of their own. The first would delay the failover of every link that carries large requests. A one-line trial of the first made the test below keep its call, but it did not run on a cluster and was not kept. The second was not tried.

`PathSelectorTest.knownIssueKeepsALargeRequestOnACongestedUplink` shows the switch to a relay. No test shows the heartbeats in the send queue, which needs traffic shaping by root.
