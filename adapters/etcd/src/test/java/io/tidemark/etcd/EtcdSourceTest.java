package io.tidemark.etcd;

import static io.tidemark.etcd.Waits.awaitAvailable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.BatchTarget;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.etcd.proto.TxnRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EtcdSourceTest {
  private static final Optional<ByteString> EMPTY_VALUE = Optional.of(ByteString.EMPTY);

  @AutoClose private EtcdCluster etcd;
  @AutoClose private ChangeSource source;

  @BeforeEach
  void startEtcd(@TempDir Path directory) throws IOException {
    etcd = new EtcdCluster(directory, 1);
    source = new EtcdAdapter().openSource(etcd.getUrl());
  }

  /** Both histories have the same keys and values, and the same writes of clients at their end. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsRestoreThatReachesTheSameRevision(boolean isCompacted) throws IOException {
    Path snapshot = etcd.saveSnapshot();
    etcd.writeUntil(5);
    SourceWatermark earlier = readWatermark();

    etcd.restoreSnapshot(snapshot);
    etcd.writeUntil(5);
    SourceWatermark diverged = readWatermark();
    if (isCompacted) {
      etcd.compactHistory(earlier.version());
    }

    assertThat(diverged.historyId()).isEqualTo(earlier.historyId());
    assertThat(diverged.version()).isEqualTo(earlier.version());
    assertThat(source.isContinuation(earlier, diverged)).isFalse();
    writeKeys("later");
    assertThat(source.isContinuation(earlier, readWatermark())).isFalse();
    assertThatThrownBy(() -> source.openReader(0, earlier))
        .hasMessageContaining("lacks the marker");
    assertThatThrownBy(() -> source.scanSnapshot(earlier, earlier.version(), KeyRange.ALL, 1))
        .isInstanceOf(HistoryUnavailableException.class)
        .hasMessageContaining("lacks the marker");
  }

  /** The restore keeps the reader's first marker, and replaces the revisions before the next. */
  @ParameterizedTest
  @CsvSource({"1,false", "1,true", "3,false", "3,true"})
  void readerRefusesTheRevisionsOfAnotherHistory(int readCount, boolean isCompacted)
      throws IOException {
    SourceWatermark start = readWatermark();
    Path snapshot = etcd.saveSnapshot();
    writeKeys("undone", "heartbeat");
    SourceWatermark end = readWatermark();
    etcd.restoreSnapshot(snapshot);
    etcd.writeUntil(end.version() + 1);

    try (CommitReader reader = awaitAvailable(() -> source.openReader(0, start))) {
      for (int count = 1; count <= readCount; count++) {
        assertThat(reader.readCommit(start.version() + count)).isPresent();
      }
      if (isCompacted) {
        etcd.compactHistory(end.version() + 1);
      }

      assertThatThrownBy(() -> reader.checkWatermark(end))
          .isInstanceOf(HistoryUnavailableException.class)
          .hasMessageContaining("lacks the marker");
    }
  }

  @Test
  void openReaderPassesMarkersThatAreCompacted() {
    SourceWatermark start = readWatermark();
    writeKeys("first", "second");
    SourceWatermark middle = readWatermark();
    try (CommitReader reader = source.openReader(0, start)) {
      assertThat(reader.readCommit(start.version() + 1)).isPresent();
      writeKeys("third");
      etcd.compactHistory(middle.version() + 1);

      assertThat(source.isContinuation(middle, readWatermark())).isTrue();
      reader.checkWatermark(middle);
      assertThat(reader.readCommit(middle.version()).orElseThrow().writes())
          .containsOnlyKeys(Key.ofUtf8("second"));
    }
  }

  @Test
  void writesNoMarkerWhileTheNewestRevisionIsOne() {
    SourceWatermark first = readWatermark();

    try (ChangeSource other = new EtcdAdapter().openSource(etcd.getUrl())) {
      assertThat(Waits.<SourceWatermark>awaitAvailable(other::readWatermark)).isEqualTo(first);
    }
    assertThat(readWatermark()).isEqualTo(first);
    assertThat(etcd.readRevision()).isEqualTo(first.version());
  }

  @Test
  void omitsTheMarkerAndSurvivesItsDeletion() {
    SourceWatermark start = readWatermark();
    etcd.commitWrites(Map.of(Marker.KEY, Optional.empty(), Key.ofUtf8("key"), EMPTY_VALUE));
    SourceWatermark end = readWatermark();

    assertThat(source.isContinuation(start, end)).isTrue();
    assertThat(source.scanSnapshot(start, start.version(), KeyRange.ALL, 1)).isEmpty();
    assertThat(source.scanSnapshot(end, end.version(), KeyRange.ALL, 1))
        .extracting(Row::key)
        .containsExactly(Key.ofUtf8("key"));
    try (CommitReader reader = source.openReader(0, start)) {
      assertThat(reader.readCommit(end.version()).orElseThrow().writes())
          .containsOnlyKeys(Key.ofUtf8("key"));
      assertThat(reader.readCommit(end.version()).orElseThrow().writes()).isEmpty();
      reader.checkWatermark(end);
    }
  }

  @Test
  void refusesAGrpcProxyThatATargetAccepts() throws IOException {
    String url = etcd.startGrpcProxy();
    try (ChangeSource proxied = new EtcdAdapter().openSource(url);
        BatchTarget target = new EtcdAdapter().openTarget(url)) {
      assertThat(awaitAvailable(target::readProgress)).isEmpty();
      assertThatThrownBy(() -> awaitAvailable(proxied::readWatermark))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageContainingAll("gRPC proxy", "name the members");
    }
    assertThat(etcd.readRevision()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"true,false", "false,true", "true,true"})
  void continuesAfterRestartAndCompactionAtLastRevision(boolean hasPuts, boolean hasDelete) {
    writeKeys("deleted");
    Map<Key, Optional<ByteString>> writes = new HashMap<>();
    if (hasPuts) {
      "zyxw".chars().forEach(key -> writes.put(Key.ofUtf8(Character.toString(key)), EMPTY_VALUE));
    }
    if (hasDelete) {
      writes.put(Key.ofUtf8("deleted"), Optional.empty());
    }
    etcd.commitWrites(writes);
    SourceWatermark earlier = readWatermark();

    etcd.compactHistory(earlier.version());
    etcd.restartMembers();
    etcd.readRevision();

    assertThat(source.isContinuation(earlier, readWatermark())).isTrue();
    writeKeys("deleted");
    assertThat(source.isContinuation(earlier, readWatermark())).isTrue();
  }

  /** etcd accepts a delete of a key that the same transaction puts if its range is open-ended. */
  @Test
  void continuesAfterCompactionAtRevisionThatDeletesItsOwnPut() {
    var request = TxnRequest.newBuilder();
    for (String key : List.of("kept", "removed")) {
      request.addSuccessBuilder().getPutBuilder().setKey(ByteString.copyFromUtf8(key));
    }
    request
        .addSuccessBuilder()
        .getDeleteRangeBuilder()
        .setKey(ByteString.copyFromUtf8("r"))
        .setRangeEnd(ByteString.fromHex("00"));
    etcd.commitTransaction(request.build());
    SourceWatermark earlier = readWatermark();

    etcd.compactHistory(earlier.version());
    etcd.restartMembers();
    etcd.readRevision();

    assertThat(source.isContinuation(earlier, readWatermark())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsDeleteThatCompactionDropsAfterReaderWasOpened(boolean hasPut) {
    writeKeys("deleted");
    try (CommitReader reader = source.openReader(0, readWatermark())) {
      long revision =
          etcd.commitWrites(
              Map.of(
                  Key.ofUtf8("deleted"),
                  Optional.empty(),
                  Key.ofUtf8("other"),
                  hasPut ? EMPTY_VALUE : Optional.empty()));
      etcd.compactHistory(revision);

      assertThatThrownBy(() -> reader.readCommit(revision))
          .isInstanceOf(HistoryUnavailableException.class)
          .hasMessageContaining("compacted revision " + (revision - 1));
    }
  }

  @Test
  void returnsLiveEventsThatCompactionHasPassed() {
    SourceWatermark start = readWatermark();
    writeKeys("deleted");
    try (CommitReader reader = source.openReader(0, start)) {
      assertThat(reader.readCommit(start.version() + 1)).isPresent();
      Map<Key, Optional<ByteString>> writes =
          Map.of(Key.ofUtf8("deleted"), Optional.empty(), Key.ofUtf8("other"), EMPTY_VALUE);
      long revision = etcd.commitWrites(writes);
      writeKeys("other", "later");
      etcd.compactHistory(revision + 2);

      assertThat(reader.readCommit(revision).orElseThrow().writes()).isEqualTo(writes);
      assertThat(reader.readCommit(revision)).isEmpty();
    }
  }

  /** The first backlog is one response of small events, and the second one needs fragments. */
  @ParameterizedTest
  @CsvSource({"400,128,800", "270,1,1048576"})
  void readsLargeBacklog(int revisionCount, int keyCount, int valueBytes) {
    SourceWatermark start = readWatermark();
    Map<Key, Optional<ByteString>> writes = new HashMap<>();
    for (int index = 0; index < keyCount; index++) {
      writes.put(
          WriteLoad.createKey(index), Optional.of(ByteString.copyFrom(new byte[valueBytes])));
    }
    for (int count = 0; count < revisionCount; count++) {
      etcd.commitWrites(writes);
    }

    try (CommitReader reader = source.openReader(0, start)) {
      for (int count = 0; count < revisionCount; count++) {
        assertThat(reader.readCommit(start.version() + revisionCount).orElseThrow().writes())
            .isEqualTo(writes);
      }
    }
  }

  @Test
  void continuesPositionOfFirstFormat() {
    writeKeys("fixture");
    SourceWatermark current = readWatermark();
    SourceWatermark stored =
        createWatermark(
            "CAYQBhpECiAv804d5Ca6YECBtRY5YvgvmksxnjApFso+xXF7BVrbIhIg47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=");

    assertThat(source.isContinuation(stored, current)).isTrue();
    try (CommitReader reader = source.openReader(0, stored)) {
      assertThat(reader.readCommit(current.version())).isPresent();
    }
  }

  /** The hash is the one that release 0.6.0 computes for this put, and compares. */
  @Test
  void keepsTheFormatOfAMarkerPosition() {
    etcd.commitWrites(Map.of(Marker.KEY, Optional.of(ByteString.copyFromUtf8("fixture"))));

    assertThat(readWatermark())
        .isEqualTo(
            createWatermark(
                "CP///////////wEaIgogRKZbOQZmTyfaudwFa9BFtQQF4W55UOesNuE+ly8OBvgiB2ZpeHR1cmU="));
  }

  private SourceWatermark createWatermark(String position) {
    return new SourceWatermark(
        etcd.createUnmarkedWatermark(2).historyId(),
        2,
        List.of(ByteString.copyFrom(Base64.getDecoder().decode(position))));
  }

  private SourceWatermark readWatermark() {
    return awaitAvailable(source::readWatermark);
  }

  /** Waits until etcd answers, and commits one revision for each key. */
  private void writeKeys(String... keys) {
    etcd.readRevision();
    for (String key : keys) {
      etcd.commitWrites(Map.of(Key.ofUtf8(key), EMPTY_VALUE));
    }
  }
}
