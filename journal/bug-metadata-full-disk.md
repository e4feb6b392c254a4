# A full disk makes a metadata server exit

**Open.** Found by a model that [filled each disk](limits.md#full-disks).

**Cause.** After a failed write of its log, ZooKeeper loads its database again and writes a snapshot. If that fails too, it halts the process.

**What it costs.** Only the time until a restart. The disks of all three servers, each a tmpfs, were filled three times under a task, twice with
restarts on the full disks. Two servers exited each time. Within 6 s of their start with free space, the task had reached the current time, and its export had every
acknowledged key.

**Rejected.** Staying in the process. ZooKeeper requests the exit from inside its threads and goes on if the request returns, with a database
that is ahead of its disk. A new process passes the [vote gate](metadata-vote-gate.md) instead. The systemd unit starts it every second; `cluster up` and `backup start` must be repeated.

**Test.** `ControlPlaneOutageIT.knownIssueMetadataServerOutlastsADiskThatRefusesWrites`, which also checks the recovery.
