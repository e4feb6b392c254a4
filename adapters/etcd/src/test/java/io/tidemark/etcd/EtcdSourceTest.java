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

  /** The snapshot is of an empty cluster, so that the Raft index shows nothing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsRestoreWithOtherEventsAtLastRevision(boolean isCompacted) throws IOException {
    Path snapshot = etcd.saveSnapshot();
    writeKeys("undone", "heartbeat");
    SourceWatermark earlier = readWatermark();

    etcd.restoreSnapshot(snapshot);
    writeKeys("heartbeat", "heartbeat");
    if (isCompacted) {
      etcd.compactHistory(earlier.version());
    }

    SourceWatermark diverged = readWatermark();
    assertThat(diverged.historyId()).isEqualTo(earlier.historyId());
    assertThat(diverged.version()).isEqualTo(earlier.version());
    assertThat(source.isContinuation(earlier, diverged)).isFalse();
    writeKeys("later");
    assertThat(source.isContinuation(earlier, readWatermark())).isFalse();
  }

  @Test
  void detectsRestoreThatRepeatsLastRevision() throws IOException {
    writeKeys("a", "b", "c", "d", "e", "f", "g", "h");
    Path snapshot = etcd.saveSnapshot();
    writeKeys("undone", "heartbeat");
    SourceWatermark earlier = readWatermark();

    etcd.restoreSnapshot(snapshot);
    writeKeys("diverged", "heartbeat");

    assertThat(source.isContinuation(earlier, readWatermark())).isFalse();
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

  /** A second read would lack the delete. */
  @Test
  void readsFingerprintOnceForEachConnection() {
    writeKeys("deleted");
    etcd.commitWrites(Map.of(Key.ofUtf8("deleted"), Optional.empty()));
    SourceWatermark first = readWatermark();
    etcd.compactHistory(first.version());

    assertThat(EtcdSource.parsePosition(readWatermark()).getFingerprint())
        .isEqualTo(EtcdSource.parsePosition(first).getFingerprint());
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
    String position =
        "CAYQBhpECiAv804d5Ca6YECBtRY5YvgvmksxnjApFso+xXF7BVrbIhIg47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=";
    var stored =
        new SourceWatermark(
            current.historyId(),
            2,
            List.of(ByteString.copyFrom(Base64.getDecoder().decode(position))));

    assertThat(EtcdSource.parsePosition(stored).getMinRaftOffset()).isEqualTo(3);
    assertThat(source.isContinuation(stored, current)).isTrue();
  }

  private SourceWatermark readWatermark() {
    return await()
        .ignoreExceptionsInstanceOf(UnavailableException.class)
        .until(() -> source.addFingerprint(source.readWatermark()), _ -> true);
  }

  /** Waits until etcd answers, and commits one revision for each key. */
  private void writeKeys(String... keys) {
    etcd.readRevision();
    for (String key : keys) {
      etcd.commitWrites(Map.of(Key.ofUtf8(key), EMPTY_VALUE));
    }
  }
}
