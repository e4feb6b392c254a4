# A read-only command claimed new metadata servers

A model that tested the guards on input found this.

## How it showed

After `--bootstrap` and before the other servers started, `cluster version` ran with a configuration that had another `cluster_id`. It
exited 0. The real cluster's servers and `metadata rebuild` were then refused.

## Cause

Every client wrote its cluster ID if `/cluster` had none.

## Fix

Only servers and the launcher write it. A command waits for its connection timeout, and then says that the other servers must start first.
Letting the command go on without an identity would have let it write to servers that belong to nobody yet.

## Cost

None. A command could do nothing useful before the first server anyway.

## Test

`MetadataClientTest.commandDoesNotClaimNewServers`.
