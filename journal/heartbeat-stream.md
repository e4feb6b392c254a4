# Heartbeats waited behind large entries

## Problem
Leaders [stepped down while a restore loaded](restore-fixed-cost.md). All requests to a peer shared one gRPC stream, and a
restore keeps four entries of 4 MB in flight on it for each group. A heartbeat times out after 500 ms, and a leader steps
down if no majority has answered a request that it sent in the last 900 ms.

## Options
Each run restored 2M generated records from a local directory into three new nodes, on 8 shared cores. The cluster ran
in a network namespace whose loopback had an MTU of 1,500 and `tc qdisc add dev lo root tbf rate RATE burst 128k latency 20ms`,
so all processes shared that rate. Builds alternated, and every finished run had the source's checksum.

| Rate, Mbit/s | Heartbeats use | Step-downs | Seconds |
|---|---|---|---|
| 500 | The stream of the entries (0.3.0) | 5, 6, 8 | 20, 23, 27 |
| | **Their own connection** | 0, 0, 0 | 14, 14, 14 |
| 200 | The stream of the entries; one run | 48 | Stopped at 120 |
| | A second stream on the same connection | 2, 4, 3 | 33, 31, 35 |
| | **Their own connection** | 0, 0, 0 | 25, 21, 24 |

A second stream was the first choice, because it adds no connection and HTTP/2 interleaves frames. Heartbeats still timed out.
The likely cause, which was not measured, is the socket buffer that they share with the entries and the restore's shuffle.

The cost does not grow with the cluster. By default a node has at most six peers, to which it already kept
a connection. Only a leader or a follower that downloads a snapshot opens a data stream, so a led group adds two connections.
A new leader may have to connect before its first entry.

## What depends on the order
| Request | Stream | Why |
|---|---|---|
| Heartbeat | Control | SOFAJRaft takes its previous index from the last acknowledged entry, and handles its response outside the pipeline |
| Probe | Data | Its response has a position in the pipeline's sequence |
| `TimeoutNow` | Data | A forced election does not wait for acknowledgements, so the successor must receive the entries first |
| `InstallSnapshot` | Control | A later response that shows no installation means that the request was lost. That inference now uses only responses on the same stream. |
| Vote, rejoin survey | Control | The rejoin rule needs answers given after the replica started, in any order |

## Not covered
- At 50 Mbit/s, under 1 MiB/s for each stream, one run had no step-down but had not finished after 120 s. Appends exceeded
  their 10 s timeout and were sent again, and the [stall rule](slow-nodes.md) began 14 handoffs, which did not help. That is
  [fixed](bug-restore-over-slow-link.md).
- If both data connections of a leader fail silently and a control connection does not, it keeps leading without committing
  until gRPC's keepalive closes them after about 20 s. This follows from the code and was not tested.
- Nothing was run on separate machines or with 300 nodes.
