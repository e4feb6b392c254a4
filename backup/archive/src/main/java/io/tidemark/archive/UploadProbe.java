package io.tidemark.archive;

import io.tidemark.storage.ObjectStore;

/** Tests write access to the directory of an incarnation. */
public final class UploadProbe {
  private UploadProbe() {}

  /**
   * Makes one attempt, and throws if it fails. The object is immutable, so every process and
   * release writes the same content.
   */
  public static void uploadProbe(ObjectStore store, BackupLayout layout) {
    store.putImmutable(layout.getUploadProbeName(), new byte[1]);
  }
}
