# A renewed certificate for etcd was never read

Found by a model that tested the etcd adapter. After the old client certificate had expired, the first reconnect stopped the
backup.

## Cause

Each channel read its TLS files once.

## Fix

After a failed call, the channel is rebuilt if the modification time of one of its files has changed. Files that cannot be parsed
are logged and ignored. A call that etcd refuses for lack of permission counts as failed too; at first it did not.

## Rejected and remaining

gRPC's reloading key manager would parse keys differently from the channel, and could refuse a key file that works today.

## Cost

One failed call after each renewal that needs a new connection.

## Test

`EtcdConnectionTest.readsAChangedTlsFileAfterAFailedCall` and `readsAChangedCertificateAfterEtcdHasDeniedPermission`.
