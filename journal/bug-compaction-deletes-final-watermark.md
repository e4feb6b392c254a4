# Compaction deleted the only segment that proved the checkpoint

A model that followed up suspicions from reading the code reproduced this without any fault. The last region of a prefix task left a group just before
its flush, while an open transaction held the group's closed timestamp 150 ms back. The region's final watermark became the checkpoint, and the task was removed.
A compacted log then ended between the two timestamps. Afterward `export --to latest` exited 3 for good.

The replay state and the garbage collector each decided from `closed_ts` whether a report says anything about later times, and both overlooked that a
final watermark can be later. They now share `SegmentFooters.findNewestReportedTs`, which counts it. Lowering the final watermark at the source would
not have protected the segments that are already stored. The cost is that such a segment stays for one more compacted log.

`DeletionGuardsTest.logThatEndsBeforeAFinalWatermarkKeepsItsSegment` and `SegmentCoverageTest` show it.
