# No test mixed two releases

Listed by an audit of release 0.5.0. Every upgrade under load had been run by hand, and `FleetOperationsIT` restarts into the same release.

**Fix.** `tests/system/check-upgrade` builds 98384d33 and runs `RollingUpgradeCheck`. That starts the old release with its own `cluster up`, and restarts each process
into the new one under churn and under payments from both clients. One node goes back to the old release first. The checksum of every replica, and of the backup after each step, must
match the clients' history. The first run passed, in three minutes on a saturated machine.

**Not in `bin/test`.** It needs the Git history, which a source archive or a shallow clone lacks. Checking in the old release would add its libraries to the repository.

**Not covered.** TLS, encryption, faults during the upgrade, and an unfinished restore or rollback.
