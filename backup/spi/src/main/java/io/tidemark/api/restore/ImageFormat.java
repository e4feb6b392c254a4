package io.tidemark.api.restore;

import java.io.InputStream;
import java.util.function.Consumer;

/**
 * Builds images: files that a store ingests without decoding their records. A {@link
 * java.util.ServiceLoader} finds the implementations. Thread-safe.
 */
public interface ImageFormat {
  /** Returns letters, digits and hyphens. The name changes with any incompatible change. */
  String getName();

  /** Passes one image, with the one or more versions of {@code producer}, to {@code consumer}. */
  void buildImage(Consumer<RestoreSink.VersionWriter> producer, Consumer<InputStream> consumer);
}
