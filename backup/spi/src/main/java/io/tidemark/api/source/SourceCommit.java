package io.tidemark.api.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import java.util.Map;
import java.util.Optional;

/**
 * All writes of one version in one partition.
 *
 * @param writes the complete value of each key after the commit; an absent value is a delete
 * @param leaseIds the lease of each written key that has one after the commit
 * @param merges the other written keys, whose values follow from their previous ones
 * @param deletedRanges erased before {@code writes} and {@code merges} apply
 */
public record SourceCommit(
    long version,
    Map<Key, Optional<ByteString>> writes,
    Map<Key, Long> leaseIds,
    Map<Key, MergeOperand> merges,
    KeyRanges deletedRanges) {
  private static final KeyRanges NO_RANGES = KeyRanges.of();

  public SourceCommit {
    writes = Map.copyOf(writes);
    leaseIds = Map.copyOf(leaseIds);
    merges = Map.copyOf(merges);
    for (Key key : merges.keySet()) {
      checkArgument(
          !writes.containsKey(key), "version %s has a key in both writes and merges", version);
    }
  }

  public SourceCommit(
      long version, Map<Key, Optional<ByteString>> writes, Map<Key, Long> leaseIds) {
    this(version, writes, leaseIds, Map.of(), NO_RANGES);
  }

  public SourceCommit(long version, Map<Key, Optional<ByteString>> writes) {
    this(version, writes, Map.of());
  }
}
