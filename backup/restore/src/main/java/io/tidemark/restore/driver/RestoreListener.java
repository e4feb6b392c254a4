package io.tidemark.restore.driver;

/** Receives the progress of a restore. Calls do not overlap. A retry repeats earlier stages. */
public interface RestoreListener {
  RestoreListener NONE = (_, _) -> {};

  /** The stages of a restore, in order. */
  enum Stage {
    READING_SNAPSHOT,
    READING_LOG,
    SORTING,
    BALANCING,
    LOADING,
    COMMITTING
  }

  /** Reports that {@code fraction}, from 0 to 1, of {@code stage} is complete. */
  void onProgress(Stage stage, double fraction);

  /** Reports that the load has ingested {@code imageCount} images of the snapshot. */
  default void onImagesLoaded(long imageCount) {}
}
