package io.tidemark.etcd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.SourceCommit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads backlogs that start at revision 2. The first response ends at revision 1,001. */
class BacklogTest {
  private static final Key DELETED_KEY = Key.ofUtf8("deleted");
  private static final Optional<ByteString> EMPTY_VALUE = Optional.of(ByteString.EMPTY);

  private final NavigableMap<Long, SourceCommit> commits = new ConcurrentSkipListMap<>();

  @AutoClose private EtcdCluster etcd;
  @AutoClose private ChangeSource source;

  @BeforeEach
  void startEtcd(@TempDir Path directory) throws IOException {
    etcd = new EtcdCluster(directory, 1);
    source = new EtcdAdapter().openSource(etcd.getUrl());
    commitWrites(Map.of(DELETED_KEY, EMPTY_VALUE));
  }

  @Test
  void returnsBacklogAndLaterRevisionsInOrder() {
    writeUntil(5500);
    try (CommitReader reader = openReader(1)) {
      checkCommits(reader, 2, 1500);
      writeUntil(9000);
      checkCommits(reader, 1501, 9000);
      writeUntil(9010);
      checkCommits(reader, 9001, 9010);
    }
  }

  /** One watch would need a scan, and 100 ms, for each 1,000 revisions before the compaction. */
  @Test
  void continuesAfterCompactionOfPrefetchedRevisions() {
    writeUntil(29_001);
    commitWrites(Map.of(DELETED_KEY, Optional.empty()));
    writeUntil(29_500);
    try (CommitReader reader = openReader(1)) {
      checkCommits(reader, 2, 1002);
      etcd.compactHistory(29_002);

      checkCommits(reader, 1003, 29_500);
    }
  }

  @ParameterizedTest
  @CsvSource({"1002,false", "1002,true", "2002,false", "2002,true", "2500,true"})
  void reportsCompactionOfUnreadDelete(long revision, boolean hasPut) {
    writeUntil(revision - 1);
    commitWrites(
        Map.of(
            DELETED_KEY,
            Optional.empty(),
            Key.ofUtf8("other"),
            hasPut ? EMPTY_VALUE : Optional.empty()));
    writeUntil(4000);
    try (CommitReader reader = openReader(1)) {
      checkCommits(reader, 2, 1001);
      etcd.compactHistory(revision);

      assertThatThrownBy(() -> reader.readCommit(1002))
          .isInstanceOf(HistoryUnavailableException.class);
    }
  }

  /** The restart comes before the parallel watches, or while their responses are buffered. */
  @ParameterizedTest
  @CsvSource({"1001", "1500"})
  void requiresNewReaderAfterRestart(long revision) {
    writeUntil(5000);
    try (CommitReader reader = openReader(1)) {
      checkCommits(reader, 2, revision);
      etcd.restartMembers();
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptionsInstanceOf(UnavailableException.class)
          .until(source::readWatermark, _ -> true);

      assertThatThrownBy(() -> reader.readCommit(5000))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("connection to etcd changed");
    }
    try (CommitReader reader = openReader(revision)) {
      checkCommits(reader, revision + 1, 5000);
    }
  }

  @Test
  void readsOversizedResponseBetweenSmallOnes() {
    writeUntil(3100);
    Optional<ByteString> value = WriteLoad.createValue(new Random(1), 1 << 20);
    for (int count = 0; count < 270; count++) {
      commitWrites(Map.of(Key.ofUtf8("large"), value));
    }
    writeUntil(8000);

    try (CommitReader reader = openReader(1)) {
      checkCommits(reader, 2, 8000);
    }
  }

  /** A response of 2,000 events with 20-byte values takes about 500,000 bytes of heap. */
  @ParameterizedTest
  @CsvSource({"1,1", "1750000,3", "100000000,6"})
  void keepsFirstResponsesWithinHeapLimit(long maxHeapBytes, int expectedCount) {
    writeUntil(6001);
    try (var client = new EtcdClient(EtcdUrl.parse(etcd.getUrl()));
        var stream = new WatchStream(client, 2, 6, /* isFragmented= */ false, () -> {})) {
      assertThat(stream.receiveResponses(maxHeapBytes))
          .extracting(response -> response.getEvents(0).getKv().getModRevision())
          .isEqualTo(List.of(2L, 1002L, 2002L, 3002L, 4002L, 5002L).subList(0, expectedCount));
    }
  }

  private CommitReader openReader(long afterRevision) {
    return source.openReader(0, etcd.createUnmarkedWatermark(afterRevision));
  }

  private void checkCommits(CommitReader reader, long firstRevision, long lastRevision) {
    for (long revision = firstRevision; revision <= lastRevision; revision++) {
      assertThat(reader.readCommit(lastRevision).orElseThrow()).isEqualTo(commits.get(revision));
    }
    assertThat(reader.readCommit(lastRevision)).isEmpty();
  }

  /** Commits revisions of two puts each, up to {@code lastRevision}. */
  private void writeUntil(long lastRevision) {
    try (ExecutorService writers = Executors.newFixedThreadPool(64)) {
      for (long seed = commits.lastKey(); seed < lastRevision; seed++) {
        var random = new Random(seed);
        int index = random.nextInt(500);
        Optional<ByteString> value = WriteLoad.createValue(random, 20);
        writers.execute(
            () ->
                commitWrites(
                    Map.of(
                        WriteLoad.createKey(index), value, WriteLoad.createKey(index + 1), value)));
      }
    }
    assertThat(commits.lastKey()).isEqualTo(lastRevision);
  }

  private void commitWrites(Map<Key, Optional<ByteString>> writes) {
    long revision = etcd.commitWrites(writes);
    commits.put(revision, new SourceCommit(revision, writes));
  }
}
