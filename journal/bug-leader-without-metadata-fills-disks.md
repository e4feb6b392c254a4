# A leader that was cut off from the metadata filled the disks of its group

Found by a model that checked recorded runs against the promises. With 800 MB disks and 2 MB/s of writes, all three replicas ran out of space
110 s after their leader lost its links to the metadata servers. The task was healthy until then.

## Cause

Only the leader proposes to discard history, from its cached registry. That cache had stopped, and nothing counted it as a stalled duty. The same
leader would also never have carried out a change of members.

## Fix

After 20 s without a connection, a node hands each group to a follower that has one, and takes none back meanwhile. An outage of all metadata
servers therefore moves nothing. A follower that cannot upload is skipped, because it would hand the group back.

## Rejected

Letting the owner forward the retention timestamps, as it forwards task records. That would leave the other duties stalled, and discard history on
the word of a process that may be deposed.

## Cost

One leader transfer for each group. A follower of 0.5.0 does not report its connection, and gets no group for this reason. While all three
replicas lack metadata, history still grows.

## Test

`NodeCutOffIT.groupsLeaveANodeThatReachesNoMetadataServerAndDoNotReturn`.
