package io.tidemark.api.restore;

import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.StateChecksum;
import java.io.InputStream;
import java.util.List;

/** Loads the files of an {@link ImageFormat} into the store, from any of its nodes. Thread-safe. */
public interface ImageSink {
  /** The most bytes of keys and values in the changes of one image. */
  int MAX_CHANGE_BYTES = 4_000_000;

  String getFormatName();

  /**
   * As {@link RestoreSink#ingestVersions}, for the versions of {@code image} with {@code changes}
   * applied. Both are ingested atomically, and nothing is if a read of {@code image} throws.
   *
   * @param sizeBytes about the size of {@code image}
   * @param changes puts and deletes of distinct keys, in key order
   * @return the checksum of the image's pairs whose keys are in {@code changes}
   */
  StateChecksum ingestImage(
      String restoreId, GroupId group, InputStream image, long sizeBytes, List<Change> changes);
}
