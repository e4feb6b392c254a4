# One version handshake

## Problem

Release 0.5.0 adds Raft commands and stored formats. During a rolling upgrade, an old replica would apply such a command differently, and
an old compactor would misread a new object. The only precedent was one flag in one response, `reads_deferred_files`.

## Options

| Question | Options | Choice |
|---|---|---|
| What is negotiated | A flag for each feature, or one number | One number. Features of one release are never deployed apart, and flags multiply the states to test. |
| Where a process states it | A new field of its member record, a new znode, or a label | A label. 0.4.0 rejects unknown fields. A separate znode would survive a downgrade, but 0.4.0 overwrites the labels when it starts. |
| Who counts | Live processes, or all registered ones | All. A process that is cut off from ZooKeeper has no session, and still applies entries. |
| How old processes are kept out | A new znode, or the format version in `/cluster` | The format version, which every release already checks when it connects |

Compactors had no member record, so an old one shows only as an election candidate without a record. A process that will never return
blocks the upgrade, so `cluster version --forget` deletes its record.

## Results

Three upgrades of a real 0.4.0 cluster under load [were audited](audit-0.5.0.md). The version rose only after the last process, and every export was exact.

## What is left

An old process that has checked `/cluster` [cannot register](bug-metadata-check-races.md) after the activation. An old compactor that is cut off from ZooKeeper is invisible too; the format version of
the objects stops it.
