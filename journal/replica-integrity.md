# Checking and rebuilding replicas

## The problem

On 0.4.0, one flipped bit in a leader's SST file reached all three replicas through two drains, because a transfer
checked only sizes. One flipped bit in `__raft_snapshot_meta` made a replica skip entries and then lead. No damaged
replica healed, and a missing first log segment hung the supervisor of all replicas of its node.

## Checksums of snapshot files

| Option | Cost | Verdict |
|---|---|---|
| Hash each new SST file when a snapshot is saved | Reads every flushed and compacted byte again | It would also certify a file that was damaged before the snapshot |
| RocksDB's whole-file checksums | A full read of each ingested file | Files of 0.4.0 have none, so it needs a second mechanism |
| RocksDB's block checksums, and a hash of the name, size and last 4 KiB as the identity | 4 KiB for each new file | Chosen |

These costs are by reading, not measured. The sender checks a file as well as the receiver. With a check on the
receiver alone, the damaged leader would never learn of its damage, and the download would repeat forever.

SOFAJRaft's reader ignores bytes after the message in `raft_meta` and `__raft_snapshot_meta`, so a trailing checksum
needs no new format version. A file without one is old. A flipped length could imitate that by taking in the checksum,
so the trailer starts with a zero, which is no protobuf tag. The tests flip every bit of both files.

Subclassing `LocalSnapshotStorage` was rejected. It allocates from an unchecked length, its copier stops the follower
when the leader cannot read a file, and it resumes only from one source.

## When a replica may give up its files

Rebuilding at once is wrong: two replicas with damage in different blocks would leave one copy and a group that waits
for an override. So a replica asks the other voters, announces a claim in its own answers, and asks again. Of two
claimants, at least one sees the other. The greater name withdraws, so the smaller one succeeds in its next round.

The first version stopped the replica instead of announcing a claim. That was safe, but it assumed that the loser could
start again. In one test run, two replicas with damaged snapshots stopped in the same millisecond, so both failed the
second survey. Neither could load its snapshot, each waited for the other's answer, and the group never had a leader
again. The first suspect was the demotion of silent members, but the log showed three voters throughout. A random delay
would only have made this rarer, and a lock in ZooKeeper would have needed the survey too, since a session can expire.

The first version needed only one other voter. With a demoted member, that would have traded one unreadable block for
an outage as long as the rebuild, so a replica that still runs now needs two.

Log recovery used to cut the log at the first bad record and delete the later segments, which may be the last copy.
It now cuts only what can be a torn append: the end of the last segment, above the recorded index.

## Comparing replicas

A running hash of all writes would cost CPU for each write, and garbage collection runs at different times on each
replica. A hash of a whole 133 GB replica would hold a RocksDB snapshot for days. So each step hashes one slice, 6.6 MB
at that size. The digest must leave out expired rows, collected deletes, and the `hasHistory` flag, which depends on
whether such a delete was still there. A false mismatch would rebuild a healthy replica, so `chaos` compares every second.

## Downloads that finish

A longer log for a slow follower only moves the limit. Instead the follower keeps each checked file and links those
that it has, so each further snapshot costs only what compaction changed.

## Wrong guesses

- A test of the scrubber found no damage for 90 s. It had flipped a bit in an old snapshot that should have been gone:
  SOFAJRaft never closes the reader of a downloaded snapshot, so its files stayed until the next restart.
- `replica_failure` looked like the signal for replacing a node. It stays set during a long rebuild, and it clears once
  the node has no replicas, which would then get new ones. Hence the disk probe.
- `-XX:+ExitOnOutOfMemoryError` does not cover a failure to create a thread, and the libraries catch and log such errors.
  The exit is therefore also a log appender.
