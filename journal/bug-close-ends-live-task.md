# `backup close` ends a paused or stalled task of a live cluster

**Open.** Release 0.5.0 documented it as a limit. A model that reviewed the journal and the manual listed it as a bug.

**How it shows.** The command exits 0, and the incarnation can never publish again.

**Cause.** The only evidence of a live cluster is a change of `checkpoint.json` within `--wait`. A paused or stalled task does not write
that object.

**Left to try.** Refuse a paused incarnation without a further option. A stalled one needs other evidence, such as an object that the owner
rewrites even when it publishes nothing.

**Test.** `CheckpointStoreTest.knownIssueCloseEndsAPausedTaskOfALiveCluster`.
