package io.tidemark.api.source;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import java.util.Map;
import java.util.Optional;

/**
 * All writes of one version in one partition.
 *
 * @param writes the complete value of each key after the commit; an absent value is a delete
 */
public record SourceCommit(long version, Map<Key, Optional<ByteString>> writes) {
  public SourceCommit {
    writes = Map.copyOf(writes);
  }
}
