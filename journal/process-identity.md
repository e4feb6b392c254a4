# Identity of clusters, processes and disks

## Problem

In 0.4.0 no RPC named its cluster or its recipient, and a start overwrote the member record. An audit lost acknowledged
commits in three ways: 20 to 87 to two processes with one node name, 91 of 1,131 to a node at another node's old address,
and 264 to 800 of 800 keys to survivors of a lost cluster beside its replacement.

## Where the check goes

| Option | Verdict |
|---|---|
| Fields in each request message | Every service must remember them, and a stream pays for them in each message. |
| The name in the TLS certificate | Clusters without TLS have none, all servers may share one certificate, and a clone has the same one. |
| gRPC headers, checked by one interceptor on each side | Chosen. A stream pays once, 0.4.0 ignores them, and a new service cannot forget them. |

A refusal is `UNAVAILABLE`, so every existing retry loop looks the address up again. The price is that a command with the wrong
`cluster_id` fails only at its timeout: it cannot tell its own mistake from a reused address. A refusal also makes the channel
idle. Otherwise a healthy connection to the wrong process would keep a host name from ever being resolved again.

## One process for each name

| Option | Verdict |
|---|---|
| An ephemeral znode as a lock | A restart after a kill waits up to 10 s for the session, and a paused holder still acts afterward. |
| The newest start always wins | Safe with fencing, but two supervised processes would take the name from each other for ever. |
| Probe the holder, then take a higher run number that peers enforce | Chosen. The probe only decides who should win, so a wrong answer costs no safety. |

- Checking a call when it starts is not enough, because Raft streams stay open. Each message compares one cached number.
- Responses are checked too. A vote request of the old run can wait in a queue while the successor's survey is answered, and the
  grant must then not reach the old run.
- A peer that restarts has forgotten whom it answered, so it reads all runs before it serves. Watching them was rejected: it
  adds 300 notifications to each start and protects nothing more.
- The number is at least the clock's milliseconds. A plain counter would start again after the metadata is rebuilt, and peers and
  clients that remember a higher number would refuse the restarted server.
- The disk ID has its own file, because 0.4.0 compares the whole `identity` file and an upgrade can be undone until it is complete.

Wrong guesses: the first draft probed through the server's own channels, where the holder would have refused the probe as an
earlier run of itself and so looked dead. It also probed its own address, which loaded gRPC and TLS before the replicas could start.

## ZooKeeper sessions

A session resumes only on the ensemble that created it, but Curator replaces an expired one silently and its recipes write at once.

| Option | Verdict |
|---|---|
| Check in a listener for `RECONNECTED` | Queued writes, such as an election znode, go first. |
| An authentication scheme that carries the cluster ID | Exact, but a 0.4.0 metadata server fails every client that uses it. |
| Withhold the client from Curator until it is checked | Curator's background operations do not expect a factory that blocks or throws. |
| Check in the `HostProvider`, with a short session of its own | Chosen. A failure looks like a refused connection. |

Only a new session pays for the check. The client [resumes that session](bug-metadata-check-races.md), so the address cannot change in between.

## Certificates

A reload is refused only if it fails a check that the current files pass. Requiring the checks outright would break a client whose
certificate comes from an authority that it does not itself trust, and would keep an expired certificate in place.

## Measured

The audit's three scripts now lose no commit and read no wrong key. A 0.4.0 cluster with TLS was upgraded one server at a time under
a 0.4.0 client's load, with no aborted transaction. `chaos` with the three new faults ran nine rounds without a violation.

One node of three alternated between the builds at up to 300 commits/s with TLS, on a machine that other work overloaded.

| Figure | 0.4.0 | With the checks |
|---|---|---|
| From the start after a kill until healthy, s | 3.73, 3.80, 3.45, 3.84 | 4.24, 3.62, 3.42, 3.37 |
| That node's CPU for each commit, ms | 1.72, 1.51, 1.44, 1.38 | 1.59, 1.47, 1.45, 1.49 |

The medians of the CPU are equal, but the spread is too wide to exclude a change of a few percent. With the probe of its own
address, a restart had taken 3.0 to 3.7 s against 2.7 s.
