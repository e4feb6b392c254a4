# One class updates all state in the bucket

Seven call sites read an object, decided, and wrote it conditionally: the checkpoint, its mirror, a copy's checkpoint, the window, the key record, the damage reports and the verified time.
Each handled the three outcomes of a write itself, and they differed. Two ignored a failed write. The copy bypassed `CheckpointStore`, and so did not see the final copy of a close.

`StateObject` now has the rule once: after any write that storage has not acknowledged, read the object and decide again. A rejection can answer another copy of the same request, and a write that has timed out can land later.

It has two levels, because one loop does not fit all callers:

- `updateValue` repeats a pure function, under the caller's retry policy. The policies stay different on purpose: a compactor outlasts a minute of throttling, while a command reports a failure after four attempts.
- `writeVersion` makes one attempt. The owner needs it, because it keeps the last ETag so that a publish costs no read. A copy and a repair need it, because their decision is a whole round of reads.

Numbered, create-only records would have removed the conditional replacement. In an exhaustive model they survived neither the loss of the newest record nor one ignored condition, both of which the [mirror](checkpoint-mirror.md) survives, so the single object stays.

A failed write of a damage report or of the verified time now fails its maintenance step, which is repeated. The test is `StateObjectTest`.
