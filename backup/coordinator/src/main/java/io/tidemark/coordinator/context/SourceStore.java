package io.tidemark.coordinator.context;

import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.RegionSample;

/**
 * What a coordinator asks the store that is backed up. Methods are thread-safe, and throw {@link
 * UnavailableException} if the store does not answer.
 */
public interface SourceStore {
  /** Returns a new timestamp. */
  long fetchTimestamp();

  /** Returns a uniform random sample of all regions. */
  RegionSample sampleRegions();
}
