# The runbook's forced removal ended the new, healthy task

A model that followed up unconfirmed leads found this.

## How it showed

A task's storage was gone, so `task remove` timed out. As the runbook said, the operator started the name again on other storage and ran
`task remove --force`. It exited 0, removed the new incarnation for good, and left the old one `removing`.

## Cause

An unfinished removal gives up its name, and commands took the name's last record. Nothing could select the other one.

## Fix

`task remove`, with or without `--force`, refuses a name that has several records, and lists them. `--incarnation` selects one.

That refusal would also have hit a plain sequence of remove, start and remove, because the owner deleted a record only some time after the
acknowledgement. The coordinator that acknowledges a removal now deletes the record first. It has made the same checks as the owner.

## Cost

One more option. A script that removes a task whose name has an unfinished removal must now pass it.

## Test

`TaskCommandsIT.removalAsksForTheIncarnationIfTheNameHasAnUnfinishedRemoval`.
