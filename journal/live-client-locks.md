# A live client's locks no longer expire

This fixes the [congested uplink](bug-congested-uplink-expires-locks.md) and the [busy virtual threads](bug-busy-virtual-threads-starve-heartbeats.md).

## Busy virtual threads
A heartbeat was a blocking task on a virtual thread. A platform thread for each would mean thousands of them in an overloaded client. A heartbeat is now a chain of callbacks, which one platform thread starts.
The timestamp and route requests have a platform thread each, and messages are sent from the event loop. `BusyApplicationTest` passes with the only carrier thread spinning.

## A slow uplink
| Cause | Fix | Rejected |
|---|---|---|
| Heartbeats waited in the socket's send buffer | Their own connection, opened at the first heartbeat | A small send buffer, which would slow every distant link |
| The congested connection looked failed, was replaced, and its prewrites were sent again | Prewrites of 64 KiB or more use a connection that is not replaced, unless the node needs a relay | A longer timeout before every relay, which would delay failover between servers |
| A prewrite in transit looked like a dead leader | The client probes the node on the idle connection. The probe has 4 KiB, so it fails where large packets are dropped. | A timeout that grows with the size, which has to guess the link's speed |
| The primary shared the link with the other keys, and had expired when it arrived | From 256 KiB on, the primary is locked first | A longer lock lifetime, which a dead client would also get |

One client sent six values of 1 MB to three nodes, through a token bucket of 5 Mbit/s with a queue of 200 ms, while another client read the keys. The transfer alone takes 10 s.
The machine was shared, and the four fixes were not measured separately.

| Client | Runs | Outcome | Time | Sent |
|---|---|---|---|---|
| 0.6.0 | 1 | Timed out | 52 s | 31 MB |
| 8d9c67d4 | 3 | Committed | 12.5-12.8 s | 6.3-6.8 MB |

## Costs
- A client can have three connections to a node.
- A large transaction takes one more Raft round, and needs two attempt timeouts to leave a dead leader.
- All prewrites must still arrive within `client.operation_timeout`, which is about 15 MB at 5 Mbit/s.
