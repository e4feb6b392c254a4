# `keyset list` showed no objects for a key that the whole backup needed

A model that tested upgrades started a task under release 0.4.0 with a Tink key of type RAW, upgraded, and rotated the key by the manual. `keyset list`
showed the old key as `retired 0`. Without that key, no time was restorable. In a larger backup the command also listed five keys that did not exist,
and `keyset add` refused the rotation because the keyset lacked them.

The count took a key's ID from the prefix of a ciphertext and dropped an object without one. A RAW ciphertext has no prefix, and one in 128 starts like one by chance.

Objects without a prefix are now counted as unattributed, and for each recorded RAW key. A flag in `keys` would have missed the stored records, but
a record's check value is a ciphertext too, and shows the key's type. Beside unattributed objects, an unrecorded ID that only one object names counts as unattributed.
`keyset add` decrypts each object that names no key of the keyset, which costs two more reads for each. `KeyRecordTest.objectsOfARawKeyAreCountedAndNeedThatKey` shows it.
