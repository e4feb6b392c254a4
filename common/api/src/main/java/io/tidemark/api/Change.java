package io.tidemark.api;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.ChangeMessage;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * One committed version of a key. A null {@code value} is a delete; an empty one is not.
 *
 * @param lease null unless the backup has recorded whether the key had one. Two copies of a version
 *     may differ in it, because a lease can end between their reads.
 * @param mergeOperator null unless this is a merge record. {@code value} is then an operand, which
 *     the operator of this name applies to the key's previous value.
 */
public record Change(
    Key key,
    long commitTs,
    @Nullable ByteString value,
    @Nullable Lease lease,
    @Nullable String mergeOperator) {
  /** The order of stored files: ascending by key, then newest version first. */
  public static final Comparator<Change> STORAGE_ORDER =
      (first, second) -> {
        int order = first.key.compareTo(second.key);
        return order != 0 ? order : Long.compare(second.commitTs, first.commitTs);
      };

  public Change(Key key, long commitTs, @Nullable ByteString value) {
    this(key, commitTs, value, null);
  }

  public Change(Key key, long commitTs, @Nullable ByteString value, @Nullable Lease lease) {
    this(key, commitTs, value, lease, null);
  }

  public static Change ofMerge(Key key, long commitTs, String mergeOperator, ByteString operand) {
    return new Change(key, commitTs, operand, null, mergeOperator);
  }

  public Change withLease(@Nullable Lease newLease) {
    return new Change(key, commitTs, value, newLease, mergeOperator);
  }

  public static Change fromMessage(ChangeMessage message) {
    return new Change(
        Key.of(message.getKey()),
        message.getCommitTs(),
        message.hasValue() ? message.getValue() : null);
  }

  public ChangeMessage toMessage() {
    var message = ChangeMessage.newBuilder().setKey(key.toByteString()).setCommitTs(commitTs);
    if (value != null) {
      message.setValue(value);
    }
    return message.build();
  }

  /** Returns the size of the key plus the size of the value. */
  public int getLogicalBytes() {
    return key.size() + (value == null ? 0 : value.size());
  }
}
