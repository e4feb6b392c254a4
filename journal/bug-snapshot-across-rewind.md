# A snapshot read two histories across a rewind

**Found by** reading the code. A test then reproduced it.

**How it showed.** A snapshot of a former source read a write that the successor never had. After a rewind, the same snapshot read the
successor's value of that key. A snapshot with an explicit time did so once the standby had passed that time, and any other after the failback.

**Cause.** A read named only its timestamp, and a standby gives its ranges the history of another cluster. The same holds for a snapshot of a standby
that is stopped and then started from another backup.

| Option | Why not, or why |
|---|---|
| Refuse every read between the promoted time and the rewind | A delayed standby could serve nothing until it had passed the rewind, and a new snapshot of those times is exact |
| Return an ID of the history with each read, for the client to compare | A snapshot whose first read follows the rewind would pass, and every response would grow |
| **A read says when its snapshot was opened, and the role says when the standby began** | Chosen. Both are timestamps of one cluster. A snapshot of the current state sends nothing new, because its two times are equal. |

**Fix.** A range refuses a snapshot that was opened before its standby began, also after the standby's end. That time is fetched only after every group
has the role. One from the start of the command would admit a snapshot that had read a group without the role.

**Test.** `ClusterStandbyStoreTest.snapshotFromBeforeARewindNeverReadsTheSuccessor`.
