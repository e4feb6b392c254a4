# `task start` and `backup start` failed at the first transient error

Found by models that [tested the fixes of 0.6.0](audit-0.6.0.md), once each on a saturated machine.

**How it showed.** `task start` failed after 1 s on intermittent errors of storage, although `--timeout` was 60 s. `backup start` failed when its first request to etcd took over 2 s.

**Cause.** The coordinator reported a storage check that had failed four times as bad input, on purpose, so that a wrong endpoint failed quickly. `backup start` read
the source's version once, before the part that retries.

**Fix.** Only a refusal of storage is bad input. The client retries any other failure until its timeout, through whichever coordinator answers. `backup start` retries
the source for a minute, or for `--timeout` if that is shorter.

**Cost.** A wrong address is reported after that time instead of at once.

**Tests.** `TaskStartIT` and `BackupStartCommandTest`.
