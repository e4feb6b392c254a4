# A silently dropped connection to etcd stopped the backup

Found by a model that tested the etcd adapter. A proxy stopped forwarding its open connections, and both sidecars timed out on
theirs until they were restarted.

## Cause

The channels had no keepalive, and a deadline does not close a connection.

## Fix

A connection with a call is pinged after 10 s of silence, and closed after 10 s more.

## Rejected and remaining

Reconnecting after each deadline would end the watch and repeat the fingerprints whenever etcd is slow.

## Cost

A member that pauses for over 20 s gets a new connection.

## Test

`EtcdConnectionTest.replacesAConnectionThatIsSilentlyDropped`.
