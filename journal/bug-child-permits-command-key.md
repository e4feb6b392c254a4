# A continued backup permits the command's key, whatever the parent permits

**Open** at the time; [fixed later](retired-keys.md). A model that tested the operator's tools saw each case once. No fix was tried, and there is no test.

- The nodes' keyset had a newer primary key than the command's. `restore --continue-backup` exited 0, and the child published nothing until `keyset add --incarnation`.
- The command's primary key was one that the parent had retired. The child permitted it, and wrote with it.

**Cause.** The child permits only the primary key of the command's keyset. `Continuation.pinBase` does not read the parent's key record, and the command does not ask the nodes, as `task start` does.
