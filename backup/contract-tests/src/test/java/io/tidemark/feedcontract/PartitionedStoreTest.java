package io.tidemark.feedcontract;

import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.source.BatchTarget;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.api.store.SidecarAdapter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** Runs the contract on a store with fixed partitions, merge records and range deletes. */
public final class PartitionedStoreTest extends BackupContract {
  private static final List<KeyRange> PARTITIONS =
      List.of(KeyRange.ofUtf8("", "h"), KeyRange.ofUtf8("h", "p"), KeyRange.ofUtf8("p", ""));
  private static final Map<String, MemoryStore> STORES_BY_URL = new ConcurrentHashMap<>();

  /** Connects the store of a running test. */
  public static final class Adapter implements SidecarAdapter {
    @Override
    public String getScheme() {
      return "partitioned";
    }

    @Override
    public ChangeSource openSource(String url) {
      return new Source(STORES_BY_URL.get(url));
    }

    @Override
    public BatchTarget openTarget(String url) {
      throw new InvalidInputException("the store '%s' is no restore target".formatted(url));
    }
  }

  private record Source(MemoryStore store) implements ChangeSource {
    @Override
    public List<KeyRange> listPartitions() {
      return PARTITIONS;
    }

    @Override
    public SourceWatermark readWatermark() {
      return new SourceWatermark(
          "memory",
          store.getLastVersion(),
          Collections.nCopies(PARTITIONS.size(), ByteString.EMPTY));
    }

    @Override
    public CommitReader openReader(int partition, SourceWatermark after) {
      return store.openReader(PARTITIONS.get(partition), after.version());
    }

    @Override
    public List<Row> scanSnapshot(long version, KeyRange range, int maxBytes) {
      return store.readPage(version, range);
    }

    @Override
    public void close() {}
  }

  private final String url = "partitioned://" + UUID.randomUUID();
  private final MemoryStore store = STORES_BY_URL.computeIfAbsent(url, _ -> new MemoryStore());

  @Override
  protected String getSourceUrl() {
    return url;
  }

  @Override
  protected void commitRandomTransaction(Random random) {
    store.commitRandomWrites(
        store.getLastVersion() + 1,
        PARTITIONS.stream().filter(_ -> random.nextBoolean()).toList(),
        random);
  }

  @Override
  protected List<Row> readState(long version) {
    return store.readRows(version, KeyRange.ALL);
  }
}
