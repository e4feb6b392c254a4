# Choosing the libraries

These trials preceded the code. They were short, ran on a shared 32-core VM, and repeats varied by up to 30%.

## Raft: SOFAJRaft, with many regions in a group
| | SOFAJRaft 1.4.1 | Ratis 3.3.1 |
|---|---|---|
| CPU | About equal | About equal |
| Follower with a wiped disk | Caught up in under 1 s | Stuck |
| p99 with 60 processes on 6 cores | 61 ms | 1.3 s |
| Replica that votes with an empty or old disk | Lost committed records | Lost committed records |

The last row meant writing the rejoin rule ourselves either way. One Raft group for each region was out: 12 idle
replicas already cost 10% of a core, and a node has 6,000. CPU per record over three replicas, at 2,700 records/s per
leader, was 810 µs unbatched, 300 µs with 5 ms batches and 150 µs with 20 ms batches. Four led groups per node doubled
it. Hence one led group per node and 20 ms batches.

## Elections: ZooKeeper
With the metadata leader frozen, the owner stayed elected in 19 of 20 trials on ZooKeeper 3.9 with Curator, and in at
best 2 of 5 on etcd 3.4 with jetcd. A takeover took 2.2-3.2 s. ZooKeeper also comes from Maven, so `server metadata`
needs no other program. Curator's default error policy drops leadership whenever ZooKeeper's own leader dies, so we use
its session policy.

## Local object store: MinIO
Fencing rests on an atomic If-Match.

| Server | Result |
|---|---|
| MinIO | Atomic under 16 writers |
| s3proxy | Not atomic: 4,071 increments succeeded and the counter read 1,618 |
| SeaweedFS | Kept 0 of 894 acknowledged objects in a simulated power cut |

MinIO has three faults that shaped the code. It does not fsync directories: a simulated power cut undid the last
acknowledged conditional PUT in 3 of 3 trials, and in 0 of 3 after `chattr +D`, which the launcher applies. If-Match on a
missing key succeeds, so a checkpoint object is never deleted. After a 412 on a small PUT the connection's next request
fails unless the client sends `Expect: 100-continue`.
