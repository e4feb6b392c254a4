# Checkpoint versions accumulate on a versioned MinIO

**Open.** Found by a model that ran `cluster up` with four MinIO servers. `checkpoint.json` had 2,775 versions after 13 minutes, although the manual said that ten are kept. The lag stayed below 0.7 s.

**Probable cause.** MinIO applies that limit only when its scanner visits the object. The peak was not measured, and the [mirror](bug-late-write-creates-deleted-checkpoint.md) doubles the count.

Only the manual was corrected. No fix was attempted, and no test shows it.
