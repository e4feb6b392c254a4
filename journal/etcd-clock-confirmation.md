# A second clock confirms the times of an etcd backup

## Problem

etcd records no time, so the timeline took each one from the leading metadata server. A model that tested it set only that clock 15 s ahead. A wall time then resolved, with exit status 0,
to a state without the 114 writes of its last 15 s. After a reboot with that clock, the same held once it was corrected. [The rules that infer a step](bug-etcd-wall-time-after-clock-step.md) cannot
see a clock that is still ahead, because one clock cannot show that it is wrong.

## Options

| Option | Result |
|---|---|
| More rules about steps | A step ahead, an outage and the correction of a slow clock give the same readings. |
| Compare with the sidecar's clock | `backup start` runs both on one machine. |
| Trust the two if they are on different machines | Containers of one host look like different machines, and a sidecar does not know which metadata server leads. |
| Stall whenever the metadata server's clock is unconfirmed | Safe, but a stall can outlast etcd's history although two other clocks agree. |
| Take the storage's time | It has a resolution of a second, and one wrong clock would again misplace times. |
| **Use the metadata server's time, or else this process's, if the storage's clock confirms it. Otherwise stall.** | Chosen (`ClockComparison`) |

## Decision

`ObjectStore.readTime` returns the `Date` of a response, or the modification time of a new file. An error response counts too, because S3 refuses a request that a wrong clock has signed.
A probe object with a listing would have worked for every back end, but nodes may not delete, and Object Lock would keep each probe.

Each process reads that clock every 10 s in the background, and extrapolates it with its monotonic clock. A step of a wall clock therefore shows at the next flush without a request, and an outage of the storage stops nothing.
A process that has never reached the storage closes no time: after a reboot, the time service and the storage are often unreachable for the same reason.
Without a task, or with a back end that has no clock, the metadata server and the process must agree.

## Wrong guesses

- **A stall alone is not safe.** The writes of the stall get the time of its end, so a wall time within it resolves to the state of its start. That is the original wrong answer with another cause.
  A process that refuses a time now records the closed timestamp, and the one that closes the next time adds the period to the refused times.
- The owner copied such periods into the checkpoint once a second, which left up to a second in which the published times lacked them. Each publish now carries them.
- **With several tasks, one storage does not suffice.** The first version took a time that any storage confirmed. A model that tested it added a task with a local directory beside one in S3, and set the machine 15 s ahead.
  The directory's clock is the machine's, so it confirmed the wrong time, and the task in S3 resolved a wall time to a state without the 142 writes of its last 15 s. A majority fails in the same way, and
  ignoring directories would miss a MinIO on that machine. So every storage that has answered must agree.

  A storage that has not answered since the process started is harder. Waiting for all would let one lost bucket and a restart stall every task until etcd compacts its history. So a service that has answered
  stands in for it, and a directory does not.

## Cost

One request every 10 s for each task, sidecar and coordinator. One more read of the metadata servers for each closed time and for each publish. A wrong clock of the storage alone stalls every task of the cluster, also on several machines.
`backup start` now prints the blocker every 15 s, because it would otherwise wait for an hour in silence.

## Remaining

A local directory on one machine has one clock, and so has a service on that machine, also while it stands in for another that has not answered. A virtual machine that is suspended stops both of its clocks, so its times can be early until the next read, for up to 10 s.

## Tests

`WrongClockTest` makes each machine's clock wrong, from a step or a reboot, and checks every second for an exact answer or a refusal. `ObjectStoreContract` checks the back ends.
