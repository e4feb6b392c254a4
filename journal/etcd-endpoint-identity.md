# One URL of etcd stands for one cluster

## Problem

A model that replayed public bug reports restarted one member of three with an empty disk and an `--initial-cluster` that named only itself. The other two kept their quorum.
`backup start`, `backup check` and `restore` all exited 0, and restored 0 of 101 keys. The client used the first endpoint that answered. In a running task the same member
ended the timeline's history, and so failed a task whose cluster was intact. A restore could likewise have written its rows to either cluster.

## Options

| Option | Result |
|---|---|
| Compare the cluster ID of each response with the first one | The first may be the stray's. It also misses `--force-new-cluster`, which keeps the cluster ID, the member ID and the keys. |
| Always take the majority of the endpoints | A restore would silently skip a member that clients still use. With two members down, the stray is the only answer. |
| Match the URL with the members' advertised URLs | Fails behind NAT, a load balancer or another DNS name. |
| Require all endpoints to answer | One dead member would stop a new task, or a restarted sidecar. |
| **Query all endpoints, and select by `SelectedCluster`** | Chosen |

## Decision

Each connection is identified once, by a response header and `MemberList`. Two endpoints are one cluster if they have the same ID and list each other. A cluster counts only if its
answers, or its members that the URL names, are more than half of the URL's endpoints. A command without a known ID refuses any stray. A task takes the ID from its timeline, and skips strays. The check is in
`EtcdClient.callMember`, before and after each call, so the source and the target share it.

**Another cluster ID now stalls a task instead of failing it.** With one endpoint, a replaced cluster and a load balancer that has reached a stray look the same, and only a stall can be undone.
The timeline follows the new cluster once no task is live.

## Wrong guesses

- **The number of a cluster's members says nothing about the URL's endpoints.** The first version counted all members, so that one answer sufficed. A model that tested it ran `member add` on the split member,
  which is the usual next step. That made two of three. When the real members were down for 10 s, the task moved to the stray, which had the last marker, and stayed there without a warning. Later writes of the real cluster were lost.

  Ignoring learners would only postpone that. Requiring most endpoints to answer would stop a restart whose URL names two members, of which one is down. Remembering the task's members needs a stored format, and does not help a restore.
  So a member now counts only if it answers at an endpoint or advertises one. The match of addresses, which was rejected above as a test of identity, is only additional evidence here: behind NAT or other DNS names,
  most endpoints must answer when a process starts or the members change. A selection that finds no cluster is now also a warning, because a running process can continue with its earlier one.
- The error for a compacted revision has no headers, so the connection counter did not see it. A stray's answer on a new connection could have failed a task. The counter now also looks at that error.
- The first test of `--force-new-cluster` lost its majority. The split member has removed the others, and they stop when they reach it. The fork only persists if its peer port is unreachable.
- The first version reported the last member's "connection refused" instead of the selection's reason, and queried all endpoints once for each endpoint.

## Cost

Two small requests for each new connection. A process waits up to 2 s at its start if an endpoint is silent. A cluster that has shrunk to half of its URL stalls until the URL changes.

## Remaining

With one endpoint, a member that `--force-new-cluster` has split off looks like a cluster that has shrunk.

## Agreement with etcd's source

- **`Status` needs the root role** in 3.5.28 to 3.5.31 and 3.6.0 to 3.6.11. The adapter no longer calls it. By [etcd's issue 21663](https://github.com/etcd-io/etcd/issues/21663), `MemberList` needed that role
  in 3.5.28 and no longer in 3.5.29, so its error names that release. Only 3.4.16 was run.
- **"revision of auth store is old"** has the code of bad input, and is now retried.
- **etcd visits every key of a range request, whatever its limit,** so pages that end at the end of the range take quadratic time. A page now ends at twice the previous page's distance, with keys read as
  numbers. After an empty page the distance grows. `RangePagerTest` counts the visits of 200,000 keys in pages of 100:

  | Keys | Visits for each key, unbounded | Bounded | Requests, instead of 2,000 |
  |---|---|---|---|
  | Random bytes | 1,000 | 3.0 | 2,078 |
  | Decimal counters | 1,000 | 9.9 | 6,637 |
  | Paths like those of Kubernetes | 1,000 | 8.3 | 6,441 |

  The unbounded column is calculated. A bound at the end of the previous page's common prefix was rejected on paper: it visits a subtree once for each child, about 128 times for random keys.
  Bisection with count requests costs the visits that it should save.

A retest found that the rule for a majority counted members, not endpoints. A split-off member and a new one that also advertised its address, as members
behind one service name do, were two of three. Each endpoint now names at most one member.

## Tests

`SelectedClusterTest`, `StrayMemberTest`, and `restartedSidecarSkipsAnEndpointOfAnotherCluster` and `followsAnotherClusterOnlyAfterTheLastTaskHasEnded` in `SourceHistoryTest`.
