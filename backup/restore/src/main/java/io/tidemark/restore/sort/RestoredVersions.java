package io.tidemark.restore.sort;

import io.tidemark.api.restore.RestoreSink;
import io.tidemark.archive.format.Records;

/** Passes encoded records to a store. */
public final class RestoredVersions {
  private RestoredVersions() {}

  /** Writes the put at {@code offset} of {@code data}. */
  public static void writeVersion(byte[] data, int offset, RestoreSink.VersionWriter writer) {
    writer.addVersion(
        data,
        Records.getKeyOffset(offset),
        Records.getKeyLength(data, offset),
        Records.getValueLength(data, offset),
        Records.getCommitTs(data, offset));
  }
}
