# `task start` through a coordinator with a wrong keyset stalls the task

**Open.** Release 0.5.0 documented it as a limit. A model that reviewed the journal and the manual listed it as a bug.

**How it shows.** The command exits 0. Every node then reports a wrong keyset, and the task never publishes.

**Cause.** The first permitted key comes from the coordinator that answers, and nothing compares it with the keysets of the nodes.

**Left to try.** Ask the nodes for a check value before the task is registered. Until then, correct the file, remove the task and start it
again.

**Test.** None. It needs servers with different keysets.
