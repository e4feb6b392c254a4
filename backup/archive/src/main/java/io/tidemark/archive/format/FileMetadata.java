package io.tidemark.archive.format;

import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.FileReference;

/** Everything about a block file but its name and its records. */
public record FileMetadata(long fileId, long sizeBytes, FileFooter footer) {
  /** Returns the entry by which a manifest names this file. */
  public FileReference toReference(String name) {
    return FileReference.newBuilder()
        .setName(name)
        .setSizeBytes(sizeBytes)
        .setFileId(fileId)
        .setRecords(RecordSummaries.summarizeFile(footer))
        .addAllCoveredRanges(footer.getSnapshot().getCoveredRangesList())
        .setRestorableTs(footer.getSnapshot().getRestorableTs())
        .build();
  }
}
