package io.tidemark.etcd;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.UnavailableException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Commits up to 400 transactions a second, each with three puts and a delete. */
final class WriteLoad implements AutoCloseable {
  static final int KEY_COUNT = 10_000;

  private static final int WRITER_COUNT = 4;
  private static final int PAUSE_MILLIS = 10;

  private final List<CompletableFuture<Void>> writers;
  private volatile boolean isClosed;

  WriteLoad(EtcdCluster etcd) {
    writers =
        IntStream.range(0, WRITER_COUNT)
            .mapToObj(
                seed ->
                    CompletableFuture.runAsync(
                        () -> runWriter(etcd, new Random(seed)), Thread::startVirtualThread))
            .toList();
  }

  static Key createKey(int index) {
    return Key.ofUtf8("data/%06d".formatted(index));
  }

  static Optional<ByteString> createValue(Random random, int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return Optional.of(ByteString.copyFrom(bytes));
  }

  private void runWriter(EtcdCluster etcd, Random random) {
    while (!isClosed) {
      Map<Key, Optional<ByteString>> writes = new HashMap<>();
      for (int index = 0; index < 4; index++) {
        // Low indexes are frequent, so that a key changes several times within a flush.
        writes.put(
            createKey(random.nextInt(1 + random.nextInt(1 + random.nextInt(KEY_COUNT)))),
            index == 0 ? Optional.empty() : createValue(random, random.nextInt(200)));
      }
      try {
        Thread.sleep(PAUSE_MILLIS);
        etcd.commitWrites(writes);
      } catch (UnavailableException _) {
        // Either outcome is right, because the test compares with etcd's own reads.
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
    writers.forEach(CompletableFuture::join);
  }
}
