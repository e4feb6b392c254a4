# Only the previous release is a supported peer

## Problem

Release 0.6.0 ran beside the servers and clients of every release since 0.1.0. Its main source had 42 checks for protocol version 2 or 3, and 36 of them served only a mixed
cluster. Each fix needed a second path for peers that lacked it, and that path kept the bug. Several known issues said no more than "upgrade first": among them, a client of 0.4.0
[wrote into another cluster](bug-old-client-follows-reused-address.md), and a task could miss half of a lost transaction.

## Decision

A release runs beside the previous one only, and opens the stored data of all. Release 0.7.0 therefore never runs below protocol version 3, and adds version 4 once.

### How to recognize an earlier program

The first plan was to refuse every call that states no protocol version. That was wrong: the calls of 0.6.0 state none either. So each program is recognized by what it lacks.

| Program | What shows it | Refusal |
|---|---|---|
| A server before 0.6.0 that starts | It reads the version in `/cluster` | Its own check |
| A server before 0.6.0 that runs | A liveness znode with an outdated member record, or a compactor's candidacy without one | The new server exits, and names it |
| A metadata server before 0.5.0 | It closes the connection of a vote gate request | The new server does not join |
| A client before 0.5.0 | No `tidemark-cluster` header | Every call |
| A client of 0.5.0 | No `names_position` | Every prewrite, and every commit of named secondary keys |

The second refusal in the last row matters during the rolling upgrade. A node of 0.6.0 may have accepted the prewrites, and the client would otherwise forget its transaction without a
dependency on the entry that committed the other keys. With both refusals `PositionForwarder` could go, and with it [its stall](bug-earlier-client-waits-for-leaderless-group.md).
Nodes still accept `record_dependency`, which a node of 0.6.0 sends and a Raft log can hold.

A client of 0.5.0 can still read, because its reads equal those of 0.6.0. The path probe is exempt from the header, because 0.6.0 sends it without one. Calls now
carry `tidemark-protocol`, so that the next release needs no such inference.

### A stopped cluster of an earlier release

| Option | Result |
|---|---|
| Start only at version 3 | The stored data of 0.5.0 would need a second release to open |
| An option that raises the version | A step that can be given wrongly, for a state that the metadata shows |
| Treat a lower stored version as 3, and write nothing | An earlier server could still start beside the new ones |
| **The first server raises it, unless an earlier process has a session** | Chosen |

ZooKeeper restores sessions from its disk, so after a power cut killed processes seem to run for another 10 s. The server waits 30 s before it refuses. It raises the version to 3 and not to 4,
so the usual rule still activates 4 once every member has registered again. A command never disregards a stopped member: `cluster version` must not make an upgrade final.

A process that is paused or cut off from ZooKeeper looks stopped. It cannot connect again, and its replicas stop at the first entry of version 3. Superseding its run number would also make peers
refuse it. That was rejected, because the write races with the registration of the new server of the same name, when all servers start together.

Version 1 recorded no removals, so a coordinator [saves the registry's version](bug-upgrade-keeps-removed-stream.md). It can no longer tell from the active version that this is needed,
so the raise leaves a flag, which the coordinator clears.

### What stays, against the first plan

- **The access control list on `/members`.** A registration that is conditional on the version of `/cluster` would be simpler, but 0.6.0 does not register that way, and it is the process to keep out.
  The list now names the version that is being activated. Sessions also present the credential of version 3, because upgraded clusters store it.
- **The wait of a lossy override,** now for any upgrade. The nodes of two releases need not agree on the record and the repair. `metadata rebuild` does not wait: empty metadata
  takes the version of its first server, so either every process is of 0.7.0, or all follow the rules of 0.6.0.
- **`accepts_refusal` and `is_sent_to_all_servers`.** No server of this release reads them, but those of 0.6.0 do.
- **The six checks in the engine,** which apply old Raft entries, and every reader of an old format.

## A bug that this found

Only the placement leader activated a version, and a deployment with sidecars has none. Such a deployment stayed at its first version until somebody ran `cluster version`.
Sidecars now activate it too. A deployment of 0.6.0 that is still at version 2 is raised while it runs, because all of its members support version 3.

## Costs

A program that uses `kv.proto` directly must send the header and name its positions. The checks add one header lookup to a call and one field test to an operation.
At 1,000 nodes, a server that finds a version below 3 reads all member records twice a second for at most 30 s. At version 3 or later, a connection costs one more read.

## Results

The first commit deleted 794 lines of main source and added 388, with the refusals and the raise. The estimate of 850 deleted lines had not counted those.
The checks in restore, rollback and the checkpoint's mirror went with the redesigns of those classes.

Real builds of 0.4.0 (96ca237) and 0.5.0 (98384d33) each ran once, with three nodes and a task:

| Step | 0.4.0 | 0.5.0 |
|---|---|---|
| One node starts as 0.7.0 in the running cluster | It exits, and names the five other processes. The old node starts again, and the cluster commits. | The same |
| Every process is killed, and starts as 0.7.0 | It serves after 26 s, activates version 4, and an export equals a scan | The same, after 29 s |
| The old client then writes | Refused with the upgrade step; nothing is written | The same |
| The old client reads | Refused | Correct |
| The old node starts again | Refused by its own check | The same |

`check-upgrade` from 0.6.0 (898edca7) passed: under payments from clients of both releases and region churn, every replica and the backup after each step matched the history.
A stopped deployment of 0.6.0 with sidecars activated version 4 at its first start as 0.7.0.

Several existing tests used the deleted paths without naming a release, most of them by sending a report without its segment as 0.4.0 did. A search for release numbers missed them all.
