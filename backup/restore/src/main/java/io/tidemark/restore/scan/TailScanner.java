package io.tidemark.restore.scan;

/** Keeps in memory the records that a {@link TailProof} reads ahead of its resolved time. */
public interface TailScanner extends FileScanner {
  /** Returns whether records have been dropped for lack of memory. That is permanent. */
  boolean hasOverflowed();

  /** Returns the stored size of the objects that may be scanned before a period is taken. */
  long getMaxChunkBytes();
}
