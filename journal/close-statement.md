# `backup close` takes the operator's statement

## The problem
The command guessed whether a cluster was gone. For 10 s it watched the checkpoint and the log, and left a probe object for a coordinator to delete. A model that tested it ended a live task in three ways, each with exit status 0:
a paused task whose coordinator was restarting, a running task whose cluster could not reach storage, and a paused task of a healthy cluster with `--wait 100ms`.

Each detector had been added for the case that the previous one missed. None can be complete: a cluster that is cut off leaves the same bucket as a lost one.

## The decision
The command needs `--cluster FILE`, and that cluster's answer, or `--lost-cluster ID`. The ID must be the checkpoint's, so a script cannot close another cluster's backup by a wrong URL.
`LivenessProbe`, its responder in the owner, `UploadWatch` and `--wait` are deleted. A paused or stalled task no longer costs a request every 3 s.

- A cluster that answers and has the task outweighs the statement.
- Metadata servers that have the task while no node answers are no answer. They alone may have survived the loss of a site.
- The earlier code took another storage URL for a second copy, and closed it. Two URLs can lead to one location, so only the copy's marker object counts now. Otherwise the statement is required.
- The checkpoint stores `ended_by: lost_cluster`, so that a later command can tell that close from a removal that the cluster knows of.

One check remains, because the refusal prints the ID and an operator may paste it without thought: a checkpoint that advances disproves the statement. The command watches a running task's checkpoint until it is 10 s old.
After a real loss it is older, and the command does not wait. The check only refuses; it never permits a close.

## Rejected

| Option | Why not |
|---|---|
| Refuse a short `--wait` | It fixes one of the three cases. |
| Keep the probes beside the statement | They catch only a false statement, and suggest that the command would notice one. |
| Take `--cluster` from the environment | After a site loss the variable names the new cluster, or a file that is gone. |

## What remains
A false statement ends the task of a cluster that is paused, stalled or cut off. The task then shows `failed`, and nothing that was published is lost.

The tests are `BackupCloseIT` and `StorageFaultLimitsIT.closeKeepsTheTaskOfAClusterThatIsCutOffFromStorage`.
