# An application's cancelled gRPC request blocked a hot key for 30 s

Found by a model that tested the Java client, without any fault. A gRPC handler ran transactions on one hot key, and a caller's deadline expired. No client then
committed to that key for 30 s. Release 0.5.0 has it too.

**Cause.** A transaction on a hot key fetches its timestamps on the caller's thread, and that call inherited the caller's gRPC context. The cancellation looked like a failed
placement server, so the client retried until `client.operation_timeout`, and renewed its locks meanwhile. Scans fetch their routes in the same way.

**A wrong refutation.** The same suspicion had been [dismissed](bug-apply-prints-no-outcome.md) after a test without a hot key.

**Fix.** Calls to placement start from the root context. An administration call to a group's leader still ends with the caller's context, but at once, and no longer marks that leader as failed.

**Cost.** A transaction completes although the application's request has been cancelled, as every other transaction already did.

**Tests.** `TransactionTest.urgentTimestampIgnoresACancelledGrpcContext` and `administrationStopsInACancelledGrpcContext`.
