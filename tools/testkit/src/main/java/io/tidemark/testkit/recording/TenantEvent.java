package io.tidemark.testkit.recording;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A commit or a read of the tenant that a fault run corrupts and rolls back.
 *
 * @param writes the values by key of a transaction or a rollback; an empty value is a delete
 * @param readChecksum the checksum of all the tenant's keys, if this is a read
 */
public record TenantEvent(
    long timestamp, Map<String, String> writes, @Nullable String readChecksum) {
  /** They lie between the ledger's accounts, so they are in several groups and meet its churn. */
  public static final List<String> PREFIXES = List.of("a/1~", "a/5~", "a/9~", "a/d~");

  public static final KeyRanges RANGES =
      new KeyRanges(PREFIXES.stream().map(Key::ofUtf8).map(KeyRange::ofPrefix).toList());

  public Stream<Change> streamChanges() {
    return writes.entrySet().stream()
        .map(
            write ->
                new Change(
                    Key.ofUtf8(write.getKey()),
                    timestamp,
                    write.getValue().isEmpty() ? null : ByteString.copyFromUtf8(write.getValue())));
  }
}
