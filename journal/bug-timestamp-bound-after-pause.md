# Timestamps went back without a clock step

**Found by** a model that tested [the fix for clock steps](bug-timestamp-bound-after-clock-step.md).

**How it showed.** All clocks were 45 s ahead. Placement was paused for 15 s, resumed, and a commit was acknowledged. The servers crashed within
0.9 s, and restarted with correct clocks and an old metadata disk. A read missed the commit. No clock had stepped forward, and no save had failed.

**Cause.** The leader saved a bound before its use only if the wall clock had moved against the monotonic one. A pause moves both, so the first bound
after it was 15 s above the file. That was the third way past the detector.

**Fix.** The leader saves every bound before it uses it. The step detection, its two clock offsets and its wait for the standbys are gone.

The earlier entry rejected this because all timestamps would depend on one disk. They do not: a save has a timeout of 0.9 s, and while it hangs, later
renewals do not wait at all. A bound leads the clock by 2 s and is renewed every 300 ms, so a timestamp waits for a save only when the previous bound has run out.

| Option | Verdict |
|---|---|
| Also detect a pause | A fourth rule, and still an inference |
| Save a bound if it exceeds the file by some distance | Correct with a distance of 0, which is the fix |
| Stop issuing when a save fails | Tried before: one full disk stopped all commits |
| Wait for the standbys' copies too | A second replication protocol beside ZooKeeper, for the case that ZooKeeper has lost its writes |

**Cost.** By calculation, the leader writes the file 3.3 times a second instead of 1.1, whatever the size of the cluster. A disk whose every save takes
0.85 to 1.2 s makes the lease lapse for up to 0.1 s in each renewal. A forward step no longer pauses timestamps for two renewals of 0.9 s.

**What remains.** If ZooKeeper loses the bound, the next leader has only its own file. A standby's file trails by up to 0.9 s, which the lead of 2 s covers
except just after a pause or a forward step. The wait for the standbys had covered the step. Timestamps then go back only if the clocks do too.

**Tests.** `BoundCopyTest.everyBoundIsSavedBeforeItIsUsed` and `hungSaveDelaysOnlyOneBoundAndTheNextSaveHasTheHighest`.
