# After an upgrade, a paused task refuses the current key (open)

A model that tested upgrades rotated a keyset under release 0.4.0 while a task was paused. After the upgrade and `task resume`, the task stalled until `keyset add`, which its status advises.
`backup compact` of a removed task failed in the same way.

Such a task has no key record, so only the keys of its newest objects are permitted. Permitting the owner's primary key too was rejected: storage looks the same if one server's keyset was
rotated by mistake and not saved, and objects with that key would make the backup unrestorable. Asking the nodes for their keys would not help, because one shared file can have been rotated by mistake, and the manual promises that only keys in use are accepted. The changelog has the upgrade step.
`KeyRecordTest.knownIssueKeyThatWasRotatedDuringAPauseOfRelease040IsRefused` shows the bug.
