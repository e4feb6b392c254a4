# A coordinator deadlocked as it started, and then kept the election

Found by a model that checked recorded runs against the promises. A coordinator with two CPUs and seven tasks restarted, logged `Serving`, and
answered nothing; 222 more starts did not repeat that. When the owner's term ended it was elected, and every task stalled for good beside a healthy standby.

## Causes

1. In JDK 25, a virtual thread keeps its carrier while it waits to load a class. One thread for each task loaded the same class, so both
   carriers waited for its lock. The holder of that lock waited for the monitor of a JAR file, and the JVM had woken a virtual thread to take
   that monitor next. That thread never got a carrier. ZooKeeper's client runs on platform threads, so the session lived on.
2. A standby watched only the author of the last heartbeat. This leader never wrote one.

## Fix

1. Every program starts a virtual thread each second from a platform thread. While that does not run, spare platform threads
   run the scheduler's queued tasks.
2. Once the last heartbeat is 1.5 s old, a standby also asks ZooKeeper who is elected, and deposes a process that writes none for 5 s more.

## Failed attempts

- Raising the parallelism through `VirtualThreadSchedulerMXBean` did nothing, and the test showed it. The pool starts a worker only when a task
  enters an empty queue, and in a deadlock no queue stays empty. `ForkJoinPool.awaitQuiescence` runs the tasks on its caller instead.
- The successor was first deposed only if it also failed a probe. The same tester then blocked one in its first log message, with a full `stderr`
  pipe. That process answered every probe.

## Rejected

- Building the S3 clients on a platform thread would fix this instance. Any class load or initializer on a virtual thread can do the same, in
  every role and command, and the cause is in the JDK.
- A fixed, larger number of carriers. An owner starts a thread for each of 300 nodes, which can all wait for one class.
- Exiting. It would turn a saturated machine, or a pause, into a crash. Spare threads are harmless in both cases.

## Cost

One thread in each process. Such a deadlock now lasts about 2 s. A program that embeds the client library keeps its own scheduler, without this.

## Test

`CarrierCompensatorTest` shows the deadlock first, with a class initializer, and `LeaderMonitorTest.deposesSuccessorThatStoppedBeforeItsFirstHeartbeat`.
