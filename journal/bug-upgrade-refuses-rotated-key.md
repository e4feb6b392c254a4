# After an upgrade, a paused task refuses the current key (open)

A model that tested upgrades rotated a keyset under release 0.4.0 while a task was paused. After the upgrade and `task resume`, the task stalled until `keyset add`, which its status advises.
`backup compact` of a removed task failed in the same way.

Such a task has no key record, so only the keys of its newest objects are permitted. Permitting the owner's primary key too was rejected: storage looks the same if one server's keyset was
rotated by mistake and not saved, and objects with that key would make the backup unrestorable. Asking the nodes for their keys would not help, because one shared file can have been rotated by mistake, and the manual promises that only keys in use are accepted. The changelog has the upgrade step.

**Attempt.** `restoreRecord` was changed to permit the owner's primary key whenever its keyset decrypts the newest objects. The task's key was then accepted, but so is every unsaved rotation of the owner's file, because the
inputs are the same: objects with the old key, no `keys`, and a keyset with both. Release 0.4.0 stores nothing when a key is rotated, so no code can tell the two apart. The manual promises the refusal, and it loses nothing,
while the acceptance can lose the backup. The change was undone. Only the operator knows that the new key is saved, and `keyset add` says so.

`KeyRecordTest.knownIssueKeyThatWasRotatedDuringAPauseOfRelease040IsRefused` shows the bug.
