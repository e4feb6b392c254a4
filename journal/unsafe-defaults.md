# Limits and warnings that hid an unsafe default

## Problem

A sentence in the manual is the cheapest way to close a defect, so some limits were defects. A model reread every Limits row, warning and
safety option, and asked one question of each: with the defaults, can a fault that the [guarantees](../docs/safety.md#guarantees) cover cause a wrong
answer, a loss or a leak? Four could. Each was reproduced by a failing test or a command before it was fixed.

## Retention trusted two clocks that can be one

[An earlier change](deleting-history.md#one-clock) made retention ask both the cluster's timestamps and the storage's modification times. The manual
then said that a local directory takes those "from the machine's clock", and the guarantee excluded a jump of both. But that is the
first setup in the etcd page, and any two machines with one time server. In a test with a retention of 20 s, one jump of 2 minutes gave up history
that was 10 s old. A jump longer than the retention gives up everything before it.

| Option | Verdict |
|---|---|
| The compactor's monotonic clock | It does not survive a restart, and clocks often jump at a reboot. |
| Ignore long gaps between the modification times of logs | It needs one request for each log, about 5,000 for 35 days, at every step. |
| Count each log for at most the median span | After the interval is raised from 10 minutes to an hour, the bucket would triple by calculation. |
| Ignore a log that spans over twice its predecessor | Tried. A manual `backup compact` ends with a tiny log, so the normal one after it never counted, and a copy never expired. |
| **The same, unless the log is within twice the compaction interval** | Chosen. The spans are already in `window`, so it costs no request. |

The compactor writes one log for any gap in the segments, so a jump is always one long log. So is an outage, which therefore lengthens the window by
its duration. That errs toward keeping data.

The storage's clock is still needed for a cluster clock that runs fast. The new rule also covers the jump that used to expose the planted bug
`retention-trusts-one-clock`, so that bug now has a test with a fast clock, which catches it.

### Truncation had the same defect

`backup truncate` compared its time with this machine's clock and the storage's. After a jump of both, or the correction of a cluster clock that was behind,
`--before -40d` passed and discarded recent history. It now also counts the retention back through the log, by the rule above.

| Option | Verdict |
|---|---|
| Exactly the limit of retention | It ends at the compacted time, so a retention below the compaction interval would refuse every time. |
| Compact first, and then count | A dry run or a refusal would write. |
| **Also count the uncompacted log, if it spans at most two intervals** | Chosen |

A removed task has no later log and cannot shorten its retention, so its exact checkpoint stays allowed. No wrong clock produces that value.
On a local cluster with a retention of one day, whose clocks jumped by two days, `--before -30h` was refused before and after a compaction.
That run also showed the rule's resolution: the first log after the jump covers one interval of the gap, and counts. So a jump below three intervals counts in full.

`truncationNeedsTheAgreementOfTheStorageClock` expected success after two idle minutes, which is this defect. It now writes a retention of log, and keeps its assertions.
A second model read `retention-trusts-one-clock` and its test, whose expected time follows from the storage's clock alone. It guessed that consecutive jumps would hide each other, since a log
is compared with its predecessor. A test with three jumps, 1 to 7 s apart, gave up no time.

## Other local users could read the data

The manual said that an existing directory "keeps its mode, so restrict any that you create yourself". A mounted volume always exists, and so must the
directory of a `file://` URL. With the usual umask of 022, every value was then readable by every local user.

- A node now restricts `raft/` and `store/`, and a metadata server its database, also if an earlier release created them. Changing the mode of
  the data directory itself was rejected, because an operator can name a shared one such as `/srv`.
- A `file://` backup is created without permissions for others. The group is left to the umask, so that a backup can still be shared on purpose.
- `cluster up` creates `logs/` with mode 0700, because errors can name keys.

## `cluster up` ignored `--tls-directory`

On an existing cluster the command keeps the original options, and says so. With `--tls-directory` on a cluster without TLS it exited 0, and went on
serving everyone. It now refuses.

## What is written in clear

A cluster with TLS and an encrypted task ran the manual's commands with marked keys and values. Its bucket, logs, ZooKeeper files, metrics and status
were then searched for the marks, the S3 secret and the encryption key. No value, secret or key material was outside the nodes' data directories and
the files that are meant to hold it. Every key file had mode 0600, and every port of a default cluster was on loopback.

Reading found two leaks that this run could not. The audit entries of a restore and a rollback held the state's checksum, with which a reader of the
bucket can confirm a guessed value in a narrow range. And the runbook restarted a failed task without its `--encryption-keyset`.

The second first got only a warning in bold. Such a start is now refused. Inheriting the keyset was no option, because storage does not record its path.
The check reads each incarnation's checkpoint, or a snapshot file if that is lost; the key record would miss backups of 0.4.0 and copies.
`restore --continue-backup` was suspected too, but it cannot read an encrypted parent without the keyset. Its real gap was an old unencrypted parent beside
a newer encrypted incarnation, which the same check refuses.

## Following the manual

The same reading found that the sample policy of the coordinators had not followed their objects. It denied a snapshot's parts, its manifest pages
and a second owner's manifest, so a large base snapshot could never complete. The policy's test took a snapshot of one key under one owner, which
writes none of them. That loses nothing, but it stalls at just the size where the policy is used.

The manual's commands were then run from a fresh clone and from its archive, with mistakes as well. Three errors misled:

- `task wait` timed out without saying why. It now names the first blocker.
- A restore into the live source said to remove the task, which would have ended the backup and still left a target that is not empty.
- `--as-of` on a bucket without versions reported a missing checkpoint with exit status 3, which the runbook reads as "try an earlier time".

The same script ran against release 0.4.0 and this one. No JSON field, option, configuration key or metric of 0.4.0 had gone. The one command that behaved
differently was the key rotation, which the changelog lists.

## The other rows

| Limit, warning or option | Verdict |
|---|---|
| Storage must enforce conditional writes | `task start` tests it, and refuses. |
| Storage can ignore a condition later, or a lifecycle rule deletes objects | A fault of the storage, which the guarantees exclude |
| MinIO loses its last writes in a power cut | The same. `cluster up` prevents it, and the storage page now says how. |
| Key, value, transaction and task limits | Refused, with nothing written |
| A group loses two or three disks, or two go back by 2 s | Beyond one disk at a time; see [disk rollback](disk-rollback.md) |
| A replica or a metadata server crashes while another is dead | Stalls |
| No server runs at a configured address | Stalls |
| The placement leader's clock is ahead | Stalls |
| The compactor's clock is wrong, or `grace_period` is short | A restore starts over. |
| The three partial failures that are not covered | Stall |
| `node remove --force`, `--survivor-disks-intact`, `metadata override` | Off by default. The first fails the tasks unless they are provably safe. |
| `task remove --force` | Off by default, and exits 1 if the removal is not recorded |
| `backup truncate`, `close`, `delete`, `repair`, and `rollback` | Dry runs without `--yes` |
| `task update --retention` can shorten the history | The operator asks for it. |
| No retention by default | Keeps everything |
| Expired values stay in the bucket until a snapshot expires | Within the bucket's own protection. A setting shortens it. |
| A lost keyset | The operator's copy is the only remedy, and the manual says so in bold. |
| `export` prints part of its output before it finds damage | Exit status 3, and what it printed is right |
| Temporary files are not encrypted | Mode 0600, and unlinked at once |
| An unknown commit must not be repeated | Reported as unknown, with a lookup |
| Write skew | Snapshot isolation, as documented |
| Digests omit the changelog; a torn log tail is cut off | The files have checksums, and the replica rejoins as an old disk. |
| Relays pass a firewall between two members | Only within the cluster, and with the caller's role |
| `--insecure` | Off by default. Without it or TLS, servers bind only loopback. |
| Revoked certificates keep their open connections | The procedure ends with a restart. |
| No balancing of reads or bytes, bursts, hot keys, lock memory | Speed only |

Two risks remain by choice.

- **Without TLS, every local user can reach a loopback port.** Certificates by default would burden the quick start, and every documented `curl`.
- **A Java client of 0.4.0 sends no cluster ID,** so a reused address can take it to another cluster. Refusing such calls would stop every
  application that has not upgraded.

The limits of [rollback](rollback.md) and of [etcd](other-stores.md) have their own entries.
