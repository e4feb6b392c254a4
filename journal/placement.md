# Placement: timestamps and routes

## Timestamps
A stored upper bound, which a successor waits out, keeps timestamps unique. It does not keep them in real-time order: a
deposed leader with a slow clock is still below its bound while its successor issues higher ones, and a transaction that
starts after a commit could miss it.

| Option | Cost |
|---|---|
| The bound alone | Wrong under clock skew |
| Confirm leadership through ZooKeeper for every batch | A quorum write before every transaction's start and commit; not built |
| The bound, plus a lease on the monotonic clock that ends before the session can (chosen) | Timestamps stop 2.4 s into a ZooKeeper outage |

After a SIGKILL of the leader, the next timestamp took 3.2 s. A planned handoff still waits up to 2.4 s, because the
bound never decreases.

## Routes
600,000 routes cannot go into ZooKeeper, so they are rebuilt from heartbeats. Reports of different groups race, and the
usual answer is a region epoch on every route. That was not needed: placement keeps each group's last report, lets the
later claim win, and falls back to a remaining claim when one is withdrawn. `RouteMapTest` checks on 2,000 seeds that
the map and the change stream converge. A split or merge then changes no route.

One placement process with a 512 MB heap, 300 synthetic senders, 600,000 interleaved regions, load average about 50:

| Figure | First leader | Successor after a SIGKILL |
|---|---|---|
| Until all routes are known | 4.3 s | 6.7 s from the kill |
| Slowest timestamp meanwhile | 192 ms | 59 ms |
| Download of the whole table | 1.7 s | 1.4 s |
| Live heap | 135 MB | 129 MB |

## The wrong guess: a virtual thread per call
The first version ran every call on a virtual thread, with no limit. It failed in the first 300-node run; see
[placement-overload.md](placement-overload.md). Timestamps are now issued on the event loop, and each other kind of call
has its own platform threads and capacity. The server's part by itself, with 44,000 lookups/s of 16 routes offered for
about 20 s by a client that never backs off (one run each, load average 60-65):

| Version | Answered | Refused at once | Timed out | Unavailable | Leader kept its term |
|---|---|---|---|---|---|
| Unbounded virtual threads | 7,637 | 0 | 439,377 | 598,385 | No |
| Bounded queues | 78,746 | 709,112 | 118,259 | 0 | Yes |

With the queues, timestamps during the storm took 8 ms at the median and 192 ms at most. Refusing a call still costs the
event loop something, so clients must also limit their own lookups.
