# An application's CPU-bound virtual threads expire its locks

**[Fixed later](live-client-locks.md).** The transaction aborts cleanly.

A model that tested clients prepared a transaction, and then ran one spinning virtual thread for each core. After 15 s the transaction had expired, in two runs of two.
With platform threads it committed. It also committed after 5 and 8 s, because no other client met the lock.

## Cause

The JDK does not preempt virtual threads. The client's heartbeat timer, its heartbeat tasks, its senders and its timestamp requests run on virtual threads of the same scheduler, so none of them gets a carrier.

## Possible fix

Run every step of a heartbeat on platform threads, including the lookup of routes and leaders. That was not tried, for lack of time. Until then, run long computations on platform threads.

`BusyApplicationTest` shows it in a JVM with one carrier thread, and has a platform thread as its control.
