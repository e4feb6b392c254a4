# The upgrade became final beside a compactor of 0.4.0

A model that tested the operator's procedures found two ways to this. One is fixed.

## How it showed

1. A compactor was upgraded, and went back to 0.4.0. Once the other processes were upgraded, the new protocol version activated. The
   compactor kept its election and failed every step.
2. A compactor of 0.4.0 was stopped throughout the upgrade, and `cluster version` did not list it.

## Cause

A compactor of 0.4.0 writes no member record. In the first case, the record of its later run survived and vouched for it.

## Fix

A candidate counts as upgraded only while it also has a liveness znode, which only later releases write.

The second case stays open. Such a compactor leaves only an ephemeral candidacy, and the configuration does not list compactors, so
after it stops nothing shows that it exists. No fix exists: the metadata and the storage are the same whether it was stopped or removed for good,
and an upgrade must complete in the second case. Nothing is lost. When it starts again, it is refused with the advice to upgrade it. Compactors of 0.5.0 and
later write a record, and are listed.

## Cost

One more read for each check during an upgrade.

## Test

`MetadataClientTest.activatesVersionOnlyWhenEveryProcessSupportsIt`, and `knownIssueStoppedCompactorOfTheFirstVersionIsNotListed` for the open case.
