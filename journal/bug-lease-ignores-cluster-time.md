# A late timestamp or a clock step expired a live transaction's locks

Found by a model that tested the Java client. A start timestamp that arrived 2.6 s late let any reader abort the prepared
transaction. A model that tested the known limits got the same from a forward clock step of 4 s.

## Cause

Every expiry time was the start timestamp plus the time since its arrival, so an error of that one reading lasted for the whole
transaction.

## Fix

The expiry also follows the client's newest timestamp, counted from its request. Each heartbeat fetches one, and is sent without
it after a twelfth of the TTL. No earlier heartbeat can cover a step, so a leader that sees the cluster's time step by over 1 s
starts the grace period that follows an election.

## Cost

One batched timestamp for each heartbeat. A dead client's locks can last longer by the delay of its last timestamp, or by 2 s
after a step.

## Test

`TransactionTest.renewalsFollowAStepOfTheClustersTime` and `LockGracePeriodTest`.
