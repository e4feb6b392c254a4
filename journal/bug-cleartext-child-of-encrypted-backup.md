# An edited flag made a continued backup upload in clear

Found by a model that read the code for trusted cleartext fields.

## Symptom
With `encrypted` set to false in the parent's `checkpoint.json`, `restore --continue-backup` planned a child without a keyset, although the
command had one and had decrypted the parent with it.

## Cause
`Continuation.planChild` took the child's encryption from that unauthenticated flag.

## Fix
The supplied keyset decides. A reader refuses a cleartext object if it has a keyset, and an encrypted one if it has none, so the keyset always
agrees with the parent's data. It costs nothing.

## Test
`ContinuationTest.childIsEncryptedWhateverTheParentsCleartextFlagSays`.
