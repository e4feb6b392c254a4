# `kv apply` printed a stack trace and no outcome

Seen once by a model that tested the clients.

## Cause
`runTransaction` throws if a transaction cannot begin for a reason other than an outage, such as a refused certificate. The exception ended
the line's thread. The command exited 1, but the line had no outcome.

## Fix
Such a line is `aborted`, with the error. That is true, because a failure after the first commit request is returned as a result and not thrown.

A related suspicion was that the client inherits its caller's gRPC context, and fails once that is cancelled. `TransactionTest.commitsInsideACancelledGrpcContext` passed
without a change, so it was dismissed. That was wrong: it [holds for hot keys](bug-cancelled-rpc-blocks-hot-key.md).

## Cost
None.

## Test
`KvCommandsIT.printsAnOutcomeForALineThatTheClusterRefuses`.
