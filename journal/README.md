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

## Removing the causes of wrong answers

- [Only the previous release is a supported peer](minimum-peer-release.md)
- [The whole window of an encrypted backup is authenticated](authenticated-window.md)
- [Retention keeps two more compaction intervals](retention-keeps-two-intervals.md)
- [A retention that expires restorable times needs `--yes`](confirm-shorter-retention.md)
- [The checkpoint's mirror stays, but only where storage ignores a condition](checkpoint-mirror.md)
- [`backup close` takes the operator's statement](close-statement.md)
- [A retired key stays retired for the task name](retired-keys.md)
- [The compactor finds locked backups in storage](locks-of-removed-tasks.md)
- [Six differences from S3's documentation](s3-documentation.md)
- [Healthy means restorable](healthy-means-restorable.md)
- [A late commit hid the loss of its own prewrite](late-commit-after-lost-prewrite.md)
- [A cluster that gives up a group becomes read-only](read-only-after-giving-up-a-group.md)
- [The nodes end a rollback whose command has died](abandoned-rollback.md)
- [A rollback ends after a group has lost its steps](rollback-after-lost-entries.md)
- [One URL of etcd stands for one cluster](etcd-endpoint-identity.md)
- [A marker key identifies etcd's history](etcd-marker.md)
- [A second clock confirms the times of an etcd backup](etcd-clock-confirmation.md)
- [Leases are an annotation of a record, and a restore writes leased keys last](etcd-leases.md)
- [A restore raises the revision of an empty etcd before it writes a row](etcd-restore-revision.md)
- [A scan that timed out on a lock blamed placement](bug-timeout-blames-placement-for-a-lock.md)
- [Timestamps went back without a clock step](bug-timestamp-bound-after-pause.md)
- [One of five metadata servers stayed in its quorum after its address had moved](bug-moved-address-of-five-servers.md)
- [One command as root, or a noexec temporary directory, made a backup unreadable](bug-root-and-noexec.md)
- [A source version that was too low with several partitions](bug-source-version-of-partitions.md)
- [A lookup that changed its map](bug-concurrent-offset-lookup.md)
- [A snapshot read two histories across a rewind](bug-snapshot-across-rewind.md)

## Testing

- [Testing release 0.5.0 and the fixes of 0.6.0](audit-0.6.0.md)
- [Fault injection and the history checker](fault-runs.md)
- [The `wrong-location` fault left the fault model](wrong-location-fault.md)
- [Checking a backup against what clients saw](ledger-history.md)
- [Safety audit](audit.md)
- [Safety audit of 0.3.0](audit-0.3.0.md)
- [Safety audit of 0.4.0](audit-0.4.0.md)
- [Safety audit of 0.5.0](audit-0.5.0.md)
- [Audit of continuation, copies and the backup lifecycle](audit-continuation.md)
- [Using the product at its limits](limits.md)
- [Why long and bulk transactions did not commit](lock-expiry.md)
- [The test suite on two cores](two-cores.md)
- [Running the test suites side by side](ci-time.md)
- [Testing the fixes of 0.7.0](audit-0.7.0.md)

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
- [Where the time goes at full size](where-the-time-goes.md)
- [Full size with a standby](full-size-with-a-standby.md)
- [Slow storage makes the nodes send more PUTs](slow-storage-feedback.md)
- [The whole sequence at one terabyte](terabyte-sequence.md)
- [Measurements up to release 0.4.0](performance-0.4.0.md)
- [Moving leaderships off a slow node](slow-nodes.md)
- [Partial failures: relays, and one rule for all leaders](partial-failures.md)
- [The lag on cloud storage, and the wait for an upload group](cloud-lag.md)
- [Azure, Google and key services](other-clouds.md)
- [Storing locks from 10 ms](lock-age.md)
- [Taking the groups from a node that lacks CPU time](starved-nodes.md)
- [What a flush costs a node](flush-cost.md)
- [MinIO's scanner sets the stall of a versioned bucket](minio-scanner.md)

## Coordinator

- [The coordinator at 600,000 and 6 million regions](coordinator-scale.md)
- [Many tasks and the owner's heap](task-memory.md)
- [The time of a clean failover](failover-time.md)
- [Dependencies between groups are listed only after a rejoin](dependencies-on-request.md)
- [The owner's cost, its rebuild and the loss of a zone](owner-cost.md)
- [What every node reads from ZooKeeper](metadata-reads.md)
- [What placement and ZooKeeper cost at 1,000 nodes](thousand-nodes.md)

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
- [SST files outside the Raft log](files-outside-the-log.md)
- [A lost node costs a restore only its own share](lost-restore-worker.md)
- [Ingestible images of a snapshot](restore-images.md)
- [The floor of a restore, and what did not lower its cost](restore-transfer.md)
- [Keeping a read of the latest time quick](recent-logs.md)
- [Export, changes and copy without redundant work](bulk-reads.md)
- [Steps that grew faster than the backup](large-manifests.md)
- [The Object Lock pass at full size](object-lock-pass.md)

## Incidents and other stores

- [Rolling back live ranges](rollback.md)
- [Continuing a backup after a restore](continued-backup.md)
- [A second copy, and Object Lock](second-copy.md)
- [Backing up a store without timestamps: etcd](other-stores.md)
- [One incremental reader of the log](incremental-reader.md)
- [One extension of the boundary, for stores like a sharded MongoDB](store-boundary.md)
- [A rollback that costs what differs](rollback-from-the-log.md)
- [One task, several destinations](destinations.md)
- [A standby whose safety is in its groups](standby-design.md)
- [Dividing a standby's work among its nodes](standby-workers.md)
- [What a standby may assume about a former source](former-source-checks.md)
- [Backing up a sharded MongoDB](mongodb.md)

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
- [Clients send just before the node's entry](scheduled-sends.md)
- [Sorted row buffers, a row cache, and followers that apply in batches](row-buffer.md)
- [Fewer thread switches and Raft messages for a write](thread-handoffs.md)
- [Blind writers share the lock of a hot key](shared-locks.md)
- [Why a lost zone halved the throughput](lost-zone-throughput.md)
- [A live client's locks no longer expire](live-client-locks.md)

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
- [One module for each storage back end](storage-back-ends.md)
- [One class updates all state in the bucket](state-object.md)
- [One request and one state machine for restore and rollback](operation-machine.md)
- [Reading the code against its libraries](library-review.md)
- [Code structure: what is shared, and what is not](code-structure.md)

## Bugs

Each entry says how one bug of release 0.5.0 showed, its cause, and its fix or why it stayed open in 0.6.0. The [later fixes](#removing-the-causes-of-wrong-answers) end most of those.

- [300 nodes on one machine exceed the lag of 30 s](bug-saturated-machine-exceeds-lag.md)
- [A backlog of over 4,096 segments was uploaded again and again](bug-large-backlog-uploaded-repeatedly.md)
- [A blocked stderr stalled a server that still sent heartbeats](bug-blocked-stderr-stalls-server.md)
- [A child of an etcd backup reported a false source version](bug-inherited-source-version.md)
- [A child of some ranges never got a snapshot if its parent lacked a file of other ranges](bug-partial-child-needs-other-ranges.md)
- [A client before 0.6.0 slows down while another group has no quorum](bug-earlier-client-waits-for-leaderless-group.md)
- [A client of 0.4.0 follows a reused address into another cluster](bug-old-client-follows-reused-address.md)
- [A command could crash while SLF4J started](bug-logging-startup-race.md)
- [A commit with a future timestamp stopped changelog truncation](bug-commit-in-the-future.md)
- [A compaction of etcd at the checkpoint's revision failed the task](bug-etcd-compaction-at-checkpoint.md)
- [A compactor that could not open a backup raised no alert](bug-failing-compactor-raises-no-alert.md)
- [A compactor whose clock was ahead wrote a log for each publish](bug-fast-clock-compacts-continuously.md)
- [A congested uplink expires a live client's locks](bug-congested-uplink-expires-locks.md)
- [A continued backup permits the command's key, whatever the parent permits](bug-child-permits-command-key.md)
- [A continued restore that was resumed from a copy published checkpoints that restored nowhere](bug-continued-restore-from-a-copy.md)
- [A coordinator deadlocked as it started, and then kept the election](bug-class-loading-deadlock.md)
- [A copy stopped after a key rotation](bug-copy-stops-after-key-rotation.md)
- [A copy that had expired the restored time refused the child with a misleading error](bug-expired-copy-refuses-child.md)
- [A copy that had lost its window asked for a repair that did nothing](bug-copy-without-window-cannot-be-repaired.md)
- [A copy without the right to delete reread its whole history in every round](bug-copy-without-delete-rereads-history.md)
- [A dead client's transaction was split when a group lost its resolution](bug-lost-resolution-of-dead-client.md)
- [A delayed duplicate rollback left a range read-only for good](bug-late-rollback-fence.md)
- [A delayed put of a very large row could overwrite a write after an etcd restore](bug-unfenced-large-etcd-row.md)
- [A delayed request recreated the progress key after a restore](bug-delayed-progress-key.md)
- [A delayed start registered a task after its removal](bug-delayed-start-undoes-removal.md)
- [A deposed owner's write creates a deleted checkpoint again](bug-late-write-creates-deleted-checkpoint.md)
- [A drain declared a running node lost](bug-drain-overrides-running-node.md)
- [A fault in one task's storage ends the owner's term for all tasks](bug-one-task-ends-the-owners-term.md)
- [A fault run with TLS fails on two cores](bug-overload-on-two-cores.md)
- [A full disk makes a metadata server exit](bug-metadata-full-disk.md)
- [A group could not be given up after its nodes had stopped cleanly](bug-clean-stop-prevents-giving-up.md)
- [A group that had lost all replicas blocked every repair](bug-lost-group-blocks-repair.md)
- [A group that was given up returned and erased committed writes](bug-skipped-group-erases-newer-rows.md)
- [A hung follower put a rollback's commit minutes into the future](bug-hung-follower-delays-rollback.md)
- [A hung mount under one task stalled all tasks](bug-hung-mount-stalls-all-tasks.md)
- [A jump of every clock expired a time early](bug-clock-jump-expires-early.md)
- [A killed rollback leaves its ranges read-only](bug-killed-rollback-keeps-fence.md)
- [A killed writer's temporary file outlived `backup delete`](bug-temporary-file-outlives-deletion.md)
- [A lagging etcd follower held the backup back without bound](bug-etcd-lagging-member.md)
- [A large transaction on a slow link expired although its client was alive](bug-heartbeat-behind-prewrites.md)
- [A late timestamp or a clock step expired a live transaction's locks](bug-lease-ignores-cluster-time.md)
- [A later override readmitted a disk that had been declared lost](bug-later-override-readmits-lost-disk.md)
- [A leader change during a snapshot load left the follower stuck](bug-leader-change-during-snapshot-load.md)
- [A leader could not hand off while a replica was catching up](bug-transfer-during-catch-up.md)
- [A leader that was cut off from the metadata filled the disks of its group](bug-leader-without-metadata-fills-disks.md)
- [A learner's log kept restarted voters from electing a leader](bug-learner-log-blocks-election.md)
- [A long flush interval made the window six times the retention](bug-long-flush-interval-extends-retention.md)
- [A loss of the metadata ends the lock extension of removed tasks](bug-metadata-loss-ends-object-lock.md)
- [A metadata clone formed a second quorum](bug-metadata-clone-second-quorum.md)
- [A missing segment below a cursor can stall a task for good](bug-hole-below-cursor.md)
- [A move never ended on a slow link](bug-move-on-a-slow-link.md)
- [A new task failed for a loss before its start](bug-new-task-fails-for-earlier-loss.md)
- [A new task failed for another task's backlog](bug-new-task-fails-for-another-backlog.md)
- [A node that died before its group's first election could not be drained](bug-new-node-dies.md)
- [A node without metadata stalled every started or resumed task](bug-cut-off-node-misses-task-commands.md)
- [A parallel scan returned the wrong rows](bug-unordered-parallel-scan.md)
- [A paused owner locked `checkpoint.json` for 30 s](bug-paused-owner-locks-checkpoint.md)
- [A published time held half of a transaction after two disks went back by a second](bug-half-transaction-after-short-rollback.md)
- [A read whose answer took over 2 s never completed](bug-slow-read-never-completes.md)
- [A read-only command claimed new metadata servers](bug-command-claims-new-metadata.md)
- [A reader aborted every attempt of a live client's large transaction](bug-primary-locked-last.md)
- [A reader could move the cluster's time ahead](bug-timestamps-outrun-clock.md)
- [A region returned with older rows, and no log named it](bug-returned-region-serves-old-rows.md)
- [A removal across a loss of metadata could refuse later starts](bug-removal-version-above-registry.md)
- [A removed node returned and voted on its discarded history](bug-removed-node-returns.md)
- [A removed replica of a group without regions was never deleted](bug-replica-of-emptied-group-kept.md)
- [A removed task returned from a stale node's copy](bug-removed-task-returns.md)
- [A renewed certificate for etcd was never read](bug-etcd-tls-files-read-once.md)
- [A repair created a range empty although the source of a move had its rows](bug-superseded-move-erases-rows.md)
- [A repaired target could install a region that it had moved on](bug-region-installed-twice.md)
- [A report with a timestamp up to 2 s in the future passed validation](bug-report-in-the-future.md)
- [A request that named a secondary key as the primary split a transaction](bug-secondary-key-as-primary.md)
- [A resolve with a stale timestamp committed below the checkpoint](bug-unconfirmed-lock-resolution.md)
- [A restart of etcd was taken for a restore](bug-etcd-restart-taken-for-restore.md)
- [A restore failed because another one ended](bug-concurrent-restores-fail.md)
- [A restore failed in an etcd with a low `--max-txn-ops`](bug-etcd-operation-limit.md)
- [A restore into the live etcd made those times unrestorable](bug-backed-up-progress-key.md)
- [A restore over 50 Mbit/s never finished](bug-restore-over-slow-link.md)
- [A restore reported success after an abort had erased its data](bug-restore-commit-after-abort.md)
- [A restore that was resumed after a forced removal reported data that the target had lost](bug-restore-resumed-after-override.md)
- [A resumed rollback committed without a task](bug-rollback-without-a-task.md)
- [A reused group ID deleted all replicas of a group](bug-reused-group-id.md)
- [A rollback committed at two timestamps after two disks went back](bug-rollback-commits-at-two-timestamps.md)
- [A rollback neither finishes nor aborts after two disks went back](bug-rollback-stuck-after-lost-prepare.md)
- [A rollback of etcd was missed if the last revision repeated](bug-etcd-repeated-restore.md)
- [A rollback that waited for a dead group blocked another](bug-rollback-blocks-another.md)
- [A rollback to a parent's time showed no split transactions, and no audit entry](bug-rollback-preview-of-an-ancestor.md)
- [A scan buffered 4 MiB for every group](bug-scan-buffers-every-group.md)
- [A scan on a closed client blocked for 30 s](bug-scan-after-close.md)
- [A scan that timed out on a lock sometimes blamed the node](bug-scan-timeout-hides-lock.md)
- [A second clean stop lost the shutdown record](bug-second-stop-loses-shutdown-record.md)
- [A second task failed before the first one's space had returned](bug-second-task-fails-at-reserve.md)
- [A segment of an outage landed with a retired key](bug-retired-key-after-outage.md)
- [A short pause of an etcd follower failed the task](bug-etcd-replayed-watch.md)
- [A sidecar could fail a healthy task, or resign for ever on slow storage](bug-sidecar-stale-scan-and-slow-open.md)
- [A silently dropped connection to etcd stopped the backup](bug-etcd-dropped-connection.md)
- [A slow link to one etcd member held the backup back without bound](bug-etcd-slow-member-link.md)
- [A sole voter's old disk overwrote two intact replicas](bug-sole-voter-old-disk.md)
- [A task that 0.4.0 removed just before an upgrade kept its history](bug-upgrade-keeps-removed-stream.md)
- [A task that starts during `restore --continue-backup` could block it](bug-continued-restore-blocked-by-name.md)
- [A timed-out pause undid a later resume](bug-delayed-pause-undoes-resume.md)
- [A timed-out removal ended a task that had been resumed since](bug-delayed-remove-undoes-resume.md)
- [A transfer between two hot keys starved](bug-two-hot-keys.md)
- [A truncation could not give up a lost file of the last compacted log](bug-truncation-keeps-damaged-last-log.md)
- [A truncation ignored a retention that was extended while it ran](bug-truncation-ignores-new-retention.md)
- [A voter that died during a member's copy was not demoted](bug-no-demotion-during-copy.md)
- [A writer used a retired key after an idle period](bug-retired-key-used-after-idle.md)
- [Admission did not count the dependencies between groups](bug-admission-omits-dependencies.md)
- [Admitted tasks exhausted the owner's heap](bug-admitted-tasks-exhaust-owner-heap.md)
- [After `backup compact` on a copy, `backup copy` failed for good](bug-compacted-copy-cannot-continue.md)
- [After a clock step ahead and back, a restore of etcd to a wall time lacked writes](bug-etcd-wall-time-after-clock-step.md)
- [After a clock stepped ahead and back, status showed a stalled task as healthy](bug-clock-step-hides-stall.md)
- [After a fork, a rebuilt checkpoint was one flush too low](bug-rebuilt-checkpoint-after-fork.md)
- [After a metadata loss, a new group discarded a paused task's backlog](bug-metadata-loss-truncates-new-group.md)
- [After a rebuild of `checkpoint.json`, `backup copy` failed for good](bug-rebuilt-checkpoint-stops-copy.md)
- [After an old metadata disk, etcd revisions were stored twice](bug-timeline-on-old-metadata-disk.md)
- [After an upgrade, a paused task refuses the current key (open)](bug-upgrade-refuses-rotated-key.md)
- [An aborted PUT deleted `checkpoint.json`](bug-aborted-put-deletes-checkpoint.md)
- [An application's CPU-bound virtual threads expire its locks](bug-busy-virtual-threads-starve-heartbeats.md)
- [An application's cancelled gRPC request blocked a hot key for 30 s](bug-cancelled-rpc-blocks-hot-key.md)
- [An edit of `window` made maintenance delete an encrypted backup's history](bug-edited-window-deletes-history.md)
- [An edit without a key changed what an encrypted backup restored to](bug-unauthenticated-parent-link.md)
- [An edit without a key shortened the retention of an encrypted backup](bug-cleartext-retention.md)
- [An edited flag made a continued backup upload in clear](bug-cleartext-child-of-encrypted-backup.md)
- [An empty replica counted as caught up](bug-early-promotion.md)
- [An etcd task that started in the past lacked up to 5 s of writes](bug-timeline-without-task.md)
- [An etcd task vanished with an old metadata disk](bug-etcd-task-vanishes.md)
- [An override lost moves, and a later move erased a healthy region](bug-lost-moves.md)
- [An override never ended for the last survivor of two voters](bug-override-keeps-joint-configuration.md)
- [An override of two empty replicas reported that nothing was lost](bug-empty-survivors-report-no-loss.md)
- [Behind etcd's gRPC proxy, a compaction dropped a delete from the backup](bug-etcd-proxy-cache-hides-compaction.md)
- [Catching up on large values inflates the memory of the source etcd](bug-etcd-catch-up-memory.md)
- [Checkpoint versions accumulate on a versioned MinIO](bug-checkpoint-versions-accumulate.md)
- [Clients that stopped reading could exhaust a node's memory](bug-stalled-clients-exhaust-node.md)
- [Compaction deleted the only segment that proved the checkpoint](bug-compaction-deletes-final-watermark.md)
- [Damage to an SST file's sequence number stopped every replica](bug-sst-sequence-number.md)
- [During an upgrade from 0.4.0, a leader dropped a live task's stream](bug-upgrade-drops-live-stream.md)
- [Five metadata servers could miss an accepted epoch](bug-five-servers-miss-an-epoch.md)
- [Fixed timeouts stalled an etcd backup for good](bug-etcd-fixed-timeouts.md)
- [Garbage collection never ended in a versioned MinIO bucket](bug-empty-directory-retired-forever.md)
- [Garbage collection ran out of heap with values of 1 MiB](bug-large-values-exhaust-compactor-heap.md)
- [Just after an upgrade, the owner accepted an edited parent](bug-stale-version-accepts-forged-parent.md)
- [Leaders did not apply a decided rollback whose command had died](bug-decided-rollback-not-applied.md)
- [Locks of a lost group's transactions block scans of the other groups](bug-locks-of-a-lost-group.md)
- [Metadata recovery removed the live task](bug-metadata-recovery-removes-live-task.md)
- [Moves between other groups starved the repair after an override](bug-moves-starve-repair.md)
- [Moves time out while a restarted node replays its log](bug-moves-wait-for-replay.md)
- [No test mixed two releases](bug-no-test-mixes-releases.md)
- [Nothing rebuilt a damaged log from its segments](bug-damaged-log-not-rebuilt.md)
- [Object Lock did not protect an old snapshot](bug-object-lock-misses-old-snapshot.md)
- [Old metadata failed the child of a finished restore](bug-recovered-child-fails.md)
- [On MinIO, a node's credentials can overwrite backup objects](bug-node-overwrites-objects.md)
- [On a slow link, large reads took every S3 connection](bug-large-reads-take-every-connection.md)
- [One failed read ended a command](bug-transient-read-failures.md)
- [One large range delete stalled an etcd backup](bug-etcd-large-range-delete.md)
- [One missing manifest stopped retention for good](bug-missing-manifest-stops-retention.md)
- [Placement added a group to a table that had been lost](bug-group-planned-in-empty-table.md)
- [Reads of a large transaction's keys stalled its group](bug-push-rewrites-every-lock.md)
- [Region growth could exhaust the heap of each owner in turn](bug-last-task-exhausts-owner-heap.md)
- [Replicas that caught up together could exhaust the heap](bug-catch-up-exhausts-node-heap.md)
- [Running processes kept their cached metadata after an old disk](bug-cache-ignores-old-metadata.md)
- [Stale routes made healthy keys unreachable](bug-stale-routes-after-placement-restart.md)
- [Status did not name an unreachable placement service](bug-status-misses-placement-outage.md)
- [The base snapshot of etcd never finished on a modest link](bug-etcd-page-never-shrinks.md)
- [The buffers of several tasks exhausted each node's heap](bug-task-buffers-exhaust-node-heap.md)
- [The certificate expiry metric followed the wrong authority](bug-expiry-metric-wrong-authority.md)
- [The launcher printed a storage URL that nothing accepted](bug-launcher-storage-url-escaped.md)
- [The libraries' debug logs held secret keys and values](bug-library-debug-log-has-secrets.md)
- [The mirror undid a `backup close` of release 0.5.0](bug-mirror-undoes-close.md)
- [The owner never claimed a reverted checkpoint again](bug-reverted-checkpoint-stalls-owner.md)
- [The owner published over a fork](bug-owner-publishes-over-fork.md)
- [The owner published over storage that had gone back within its term](bug-storage-reverts-within-a-term.md)
- [The repair after an override erased a released region](bug-repair-erases-released-region.md)
- [The runbook's forced removal ended the new, healthy task](bug-forced-removal-hits-new-task.md)
- [The sidecar never left a partitioned etcd member behind a load balancer](bug-etcd-balancer-keeps-member.md)
- [The upgrade became final beside a compactor of 0.4.0](bug-upgrade-ignores-old-compactor.md)
- [Three checks of the metadata could be outdated when they were used](bug-metadata-check-races.md)
- [Timestamps went back after a clock step and a metadata loss](bug-timestamp-bound-after-clock-step.md)
- [Two connected metadata servers repeated their election](bug-metadata-election-loop.md)
- [Two memory budgets counted too little](bug-memory-estimates-omit-overhead.md)
- [Two restores into one etcd both succeeded](bug-overlapping-etcd-restores.md)
- [Uploads and snapshot parts of release 0.4.0 were trusted](bug-unchecked-objects-of-0.4.0.md)
- [`--to latest` finished a restore or rollback to another time](bug-resume-with-another-time.md)
- [`backup close` ended a paused or stalled task of a live cluster](bug-close-ends-live-task.md)
- [`backup copy --follow` never recovered from a remount](bug-copy-stalls-after-remount.md)
- [`backup describe` missed a lost `window` of an encrypted backup with one log](bug-describe-misses-lost-window.md)
- [`backup repair` dropped an unreadable snapshot, and maintenance deleted it](bug-repair-drops-unreadable-manifest.md)
- [`backup repair` failed beside a damaged `final/checkpoint.json`](bug-repair-fails-beside-damaged-final-copy.md)
- [`backup repair` replaced the intact window of a copy](bug-repair-replaces-intact-copy-window.md)
- [`keyset list` showed no objects for a key that the whole backup needed](bug-raw-key-not-counted.md)
- [`keyset` commands acted on the removed incarnation](bug-keyset-selects-removed-incarnation.md)
- [`kv apply` printed a stack trace and no outcome](bug-apply-prints-no-outcome.md)
- [`kv put` exited 0 without writing a value that starts with `-h`](bug-kv-value-prints-help.md)
- [`latest-provable` selected a time that was too early](bug-latest-provable-too-early.md)
- [`metadata rebuild` hung or refused after placement had replaced nodes](bug-rebuild-with-replaced-nodes.md)
- [`metadata rebuild` preferred a log that an override had discarded](bug-rebuild-prefers-discarded-log.md)
- [`node list` hid a damaged replica](bug-node-list-hides-damage.md)
- [`restore --add-prefix --dry-run` did not check disk space](bug-prefixed-dry-run-skips-disk-check.md)
- [`task start` and `backup start` failed at the first transient error](bug-start-ignores-timeout.md)
- [`task start` read the earlier incarnations one by one](bug-start-slows-with-incarnations.md)
- [`task start` through a coordinator with a wrong keyset stalled the task](bug-start-with-wrong-keyset.md)
- [A time within a MongoDB drop restored an empty or partial collection](bug-mongodb-drop.md)
- [`task wait` acknowledged a checkpoint that was not durable](bug-wait-acknowledges-unsynced-checkpoint.md)
- [`task wait` requested no flush before the first publish](bug-task-wait-skips-flush.md)
