# A second task failed before the first one's space had returned

**Found by** the model that built the [disk reserve](disk-reserve.md). A test confirmed it.

**How it showed.** Two tasks were stalled, and the disk reached its reserve. The older one failed, which released most of the changelog. The next check failed the other.

**Cause.** A truncated changelog frees its space only after a compaction and two Raft snapshots. The check saw only that the disk was still at its reserve.

**Fix.** A node remembers the largest size of its changelogs since it reached the reserve. It fails no task while they have shrunk by more than the space that
is missing. That needs no timer: if the space never returns, the task fails once half of the reserve is used.

**Cost.** In that state, commits have half of the reserve.

**Not fixed.** A replica that was down during a restore still takes its files without a claim. Refusing them would cost the group a member that may be needed
for its quorum, and a full disk already stops only that node's replicas.

**Test.** `ReleasedBacklogTest`.
