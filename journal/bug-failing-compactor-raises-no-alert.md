# A compactor that could not open a backup raised no alert

A model that tested the operator's tools took the keyset file from a compactor. Nothing was compacted, verified or expired, and only the log said so.

The alert for compaction reads a gauge that is set after the backup is opened, and no rule read `tidemark_compactor_failures_total`. Setting the gauge earlier would have covered
the keyset, but not an unreachable bucket. `TidemarkMaintenanceFailing` now fires after 30 minutes of failures. `alerts_test.yml`, which `MonitoringIT` runs, has the case.

A compactor that was cut off from ZooKeeper failed before it reached any task, so it counted nothing. A failed read of the registry now counts too;
`StepRunnerTest.unreachableRegistryCountsAsAFailedStep` shows it.
