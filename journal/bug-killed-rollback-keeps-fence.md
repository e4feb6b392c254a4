# A killed rollback leaves its ranges read-only

**Open** when this was written, and [fixed since](abandoned-rollback.md). Release 0.5.0 documented it as a limit. A model that reviewed the manual listed it as a hang.

**How it shows.** Writes to the ranges fail until an operator runs the command again, or with `--abort`. Reads and the backup go on.

**Why it stays.** A rollback whose commit has begun is applied by the leaders, but only a command lifts the fence. Before the commit, the nodes could
abort a rollback whose command has no session. That was rejected: the ranges hold data that an operator has declared wrong, and a crash of the
operator's terminal would let payments go on from it. The repeated command would then also delete those payments. The refused write now names both ways out.

**Test.** `RollbackResumptionIT.killedCommandKeepsTheFenceAndTheRefusalNamesTheWayOut` and `knownIssueRangesOfAKilledCommandBecomeWritable`.
