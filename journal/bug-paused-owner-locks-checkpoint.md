# A paused owner locked `checkpoint.json` for 30 s

A model that tested the documented limits stopped the owner between the header and the body of a publish. The standby was
elected after 2 s and first published 30 s later. Readers of the object waited as long.

MinIO takes an object's lock at the header of a conditional PUT, and keeps it until its idle timeout. With
`Expect: 100-continue` the body follows a round trip later, so random pauses hit that gap too.

`ReplacementHttpClient` now sends `If-Match` PUTs without that header, on their own connections. The header was there because
MinIO fails the request that follows a 412 on the same connection, so the client discards the connection after a 412.
Lowering `MINIO_IDLE_TIMEOUT` would also cut off slow uploads, and would help only the launcher's MinIO.

A checkpoint too large for one write to the socket keeps a window of microseconds. A rejected write costs a new connection, and
each publish saves a round trip. The tests are `S3ReplacementTest.sendsTheBodyWithTheHeader` and
`S3ObjectStoreTest.rejectedReplacementDoesNotFailTheNextOne`.

`window` and `keys` are replaced by the same client. A create-only PUT still sends the header first. A script showed that MinIO
answers 412 at once if the object exists, and blocks its readers only if it does not. So a paused writer can lock `upload-probe`,
`window` or `keys` only when it first creates that object.
