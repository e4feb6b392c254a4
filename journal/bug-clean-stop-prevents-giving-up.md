# A group could not be given up after its nodes had stopped cleanly

**Found by** a model that retested overrides, in 4 of 4 runs with one replica and in one with three. The controls, which kill the nodes instead, passed.

**How it showed.** The only node stopped with SIGTERM, and returned on a disk that lacked two of its three groups. After `group override` of all three, the intact
group stayed unreadable, because its repair waited for the two empty ones.

**Cause.** A repair [skipped a group](bug-lost-group-blocks-repair.md) only if its replicas had no term. An empty replica adopts the term of its shutdown record, and stores it.

**Fix.** A replica without a log entry or a snapshot also counts as empty. The skip still needs the operator's command. The check takes no lock, because
the log's monitor can be held by a hung append, and placement's health probe uses the same call.

**Cost.** The answer to that probe has the field `has_no_entries`.

**Test.** `ErasedReplicaOverrideTest` fails without the fix. Its first version failed with it too, because a group is skipped only once some group needs a repair.
