package io.tidemark.api.source;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import java.util.Map;
import java.util.Optional;

/**
 * All writes of one version in one partition.
 *
 * @param writes the complete value of each key after the commit; an absent value is a delete
 * @param leaseIds the lease of each written key that has one after the commit
 */
public record SourceCommit(
    long version, Map<Key, Optional<ByteString>> writes, Map<Key, Long> leaseIds) {
  public SourceCommit {
    writes = Map.copyOf(writes);
    leaseIds = Map.copyOf(leaseIds);
  }

  public SourceCommit(long version, Map<Key, Optional<ByteString>> writes) {
    this(version, writes, Map.of());
  }
}
