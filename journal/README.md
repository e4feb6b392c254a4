# Design journal

Each entry records one decision: the problem, the options, what was measured and what failed. Entries describe the code
at that time. The [manual](../README.md#manual) describes it now.

## Start here: the ten decisions that matter most

1. [Watermarks from a replicated changelog](watermarks.md).
   Why a node's report is true without a lease, and why one changelog is the only capture path.
2. [Moving a region between groups](region-move-protocol.md).
   How a region changes groups while its unflushed writes stay behind.
3. [Ownership, publishing and acknowledging commands](checkpoint-ownership.md).
   Why conditional writes in the bucket, and not ZooKeeper, fence a deposed owner.
4. [The owner finds every object, in one state machine](found-objects.md).
   Why a successful upload proves nothing until the owner has seen the object.
5. [The coverage map: one shared timestamp per group](coverage-map.md).
   How the coordinator's work follows churn instead of the number of regions.
6. [Stored locks and a decision log](decision-log.md).
   How open transactions stopped holding the checkpoint back, after two earlier designs.
7. [Combined uploads, and a flush every 250 ms](combined-uploads.md).
   How 300 nodes flush several times a second without one PUT each.
8. [Parallel restore](parallel-restore.md).
   How a restore divides the work among the target's nodes.
9. [Rejoining with an empty or old disk](replica-rejoin.md).
   Why a restarted replica cannot trust its disk, as Raft assumes it can.
10. [What the simulation must do to be able to fail](deterministic-simulation.md).
    How to detect a checkpoint that is too high for only a moment.

The other entries follow by topic.

## Safety

- [How long a commit record must live](commit-record-lifetime.md)
- [Three wrong answers that came from an absent or old record](absent-records.md)
- [One version handshake](version-handshake.md)
- [One znode for the task registry](metadata-registry.md)
- [One dead node and one restart](dead-node-restart.md)
- [Losing more disks than a group tolerates](disk-rollback.md)
- [Identity of clusters, processes and disks](process-identity.md)
- [Gating the vote of a metadata server](metadata-vote-gate.md)
- [Surviving lost metadata](lost-metadata.md)
- [Checking and rebuilding replicas](replica-integrity.md)
- [Which task fails at the backlog limit](backlog-limit.md)
- [One disk reserve for commits](disk-reserve.md)
- [A paused task and the other tasks' reports](paused-task.md)
- [The end of a restore, and which command resumes it](restore-end.md)
- [Limits and warnings that hid an unsafe default](unsafe-defaults.md)

## Testing

- [Fault injection and the history checker](fault-runs.md)
- [Checking a backup against what clients saw](ledger-history.md)
- [Safety audit](audit.md)
- [Safety audit of 0.3.0](audit-0.3.0.md)
- [Safety audit of 0.4.0](audit-0.4.0.md)
- [Safety audit of 0.5.0](audit-0.5.0.md)
- [Audit of continuation, copies and the backup lifecycle](audit-continuation.md)
- [Using the product at its limits](limits.md)
- [Why long and bulk transactions did not commit](lock-expiry.md)
- [The test suite on two cores](two-cores.md)

## Lag

- [The baseline](baseline.md)
- [The agent's flush path](agent-flush-path.md)
- [The tail of the lag](lag-tail.md)
- [Taking lock age out of the lag](early-flush.md)
- [The backup starved commits](later-commit.md)
- [Floors instead of pushes](lock-floors.md)
- [An idle task](idle-tasks.md)
- [An overloaded group stalled the checkpoint](hot-group-overload.md)
- [Running at full size](full-scale-runs.md)
- [Measurements before stored locks](performance-before-stored-locks.md)
- [One terabyte on separate machines](terabyte-run.md)
- [Toward a lag of one second at full size](one-second-lag.md)
- [Measurements up to release 0.4.0](performance-0.4.0.md)
- [Moving leaderships off a slow node](slow-nodes.md)
- [Partial failures: relays, and one rule for all leaders](partial-failures.md)

## Coordinator

- [The coordinator at 600,000 and 6 million regions](coordinator-scale.md)
- [Many tasks and the owner's heap](task-memory.md)
- [The time of a clean failover](failover-time.md)

## Restore and storage

- [The block file format](block-file-format.md)
- [Restoring real agents' data on 4 and 16 machines](restore-scaling.md)
- [Why a restore scales at 74%](restore-fixed-cost.md)
- [What a node's fixed cost in a restore is made of](restore-warm-up.md)
- [Timeouts of the bulk workload](bulk-timeouts.md)
- [Heartbeats waited behind large entries](heartbeat-stream.md)
- [Loading a snapshot without sorting it](snapshot-restore.md)
- [Snapshots of any size, and reads in proportion to the question](bounded-reads.md)
- [A narrow read of the uncompacted log](uncompacted-reads.md)
- [40,000 SST files in one group](restored-file-count.md)
- [A complete proof in bounded memory](proof-memory.md)
- [Verification, the latest provable time and real buckets](verification.md)
- [Compaction and retention without locks](compaction-and-retention.md)
- [What it takes to delete history](deleting-history.md)
- [A rolling snapshot of 40 TB a day](rolling-snapshots.md)
- [Snapshots by the size of the log](snapshot-policy.md)
- [One handle for a directory, and fencing without a lock](storage-handle.md)
- [Keys, feeds, manifests and responses that were taken on trust](untrusted-inputs.md)

## Incidents and other stores

- [Rolling back live ranges](rollback.md)
- [Continuing a backup after a restore](continued-backup.md)
- [A second copy, and Object Lock](second-copy.md)
- [Backing up a store without timestamps: etcd](other-stores.md)

## Cost of a write

- [The client: blocking calls over batched streams](client-protocol.md)
- [The write path: batching, and CPU per write](write-path-cost.md)
- [The cost of a Raft entry](raft-cost.md)
- [Hot keys: wait queues instead of retries](hot-keys.md)
- [Admission: wait before the first read or lock](admission.md)
- [Thrashing after a burst](thrashing.md)
- [What a write costs one replica](store-write-cost.md)
- [Bounding the memory of indexes and filters](index-memory.md)
- [A node's resident memory](node-memory.md)

## Running a cluster

- [Placement: timestamps and routes](placement.md)
- [Route lookups took placement down at 300 nodes](placement-overload.md)
- [Routes in pages](route-pages.md)
- [Fleet operations: placement plans, the group's leader executes](fleet-operations.md)
- [Moving large regions as files](moves-as-files.md)
- [Balancing the load](load-balancing.md)
- [Replacing a full node](snapshot-transfer.md)
- [Mutual TLS and roles](mutual-tls.md)
- [The status page in an outage](status-page.md)
- [Following the manual as a new user](production-trial.md)
- [Starting a cluster of real processes](launcher.md)
- [300 nodes on one machine](dense-cluster.md)
- [The compiler's cost while a node warms up](server-warm-up.md)
- [Start-up time of commands](command-startup.md)

## Code

- [Choosing the libraries](dependencies.md)
- [Reading the code against its libraries](library-review.md)
- [Code structure: what is shared, and what is not](code-structure.md)
