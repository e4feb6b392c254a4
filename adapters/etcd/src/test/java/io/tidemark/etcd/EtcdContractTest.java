package io.tidemark.etcd;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.source.BatchTarget;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.feedcontract.BatchTargetContract;
import io.tidemark.feedcontract.ChangeSourceContract;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EtcdContractTest extends ChangeSourceContract {
  @AutoClose private static EtcdCluster etcd;
  @AutoClose private static ChangeSource source;
  @AutoClose private static BatchTarget target;

  @BeforeAll
  static void startEtcd(@TempDir Path directory) throws IOException {
    etcd = new EtcdCluster(directory, 1);
    source = new EtcdAdapter().openSource(etcd.getUrl());
    target = new EtcdAdapter().openTarget(etcd.getUrl());
  }

  @Override
  protected ChangeSource getSource() {
    return source;
  }

  @Override
  protected long commitWrites(Map<Key, Optional<ByteString>> writes) {
    return etcd.commitWrites(writes);
  }

  @Override
  protected void discardHistory(long version) {
    etcd.compactHistory(version);
  }

  @Test
  void distinguishesRestoredClusterFromRestartedOne(@TempDir Path directory) throws IOException {
    try (var cluster = new EtcdCluster(directory, 1);
        ChangeSource reader = new EtcdAdapter().openSource(cluster.getUrl())) {
      Path snapshot = cluster.saveSnapshot();
      writeKeys(cluster, "undone", "heartbeat");
      SourceWatermark earlier = reader.readWatermark();
      cluster.restartMembers();
      writeKeys(cluster, "later");
      assertThat(reader.isContinuation(earlier, reader.readWatermark())).isTrue();

      cluster.restoreSnapshot(snapshot);
      writeKeys(cluster, "heartbeat", "heartbeat");
      SourceWatermark diverged = reader.readWatermark();
      assertThat(diverged.historyId()).isEqualTo(earlier.historyId());
      assertThat(diverged.version()).isEqualTo(earlier.version());
      assertThat(reader.isContinuation(earlier, diverged)).isFalse();
      writeKeys(cluster, "later");
      assertThat(reader.isContinuation(earlier, reader.readWatermark())).isFalse();
    }
  }

  @Test
  void continuesAfterCompactionDropsDeleteOfLastRevision() {
    writeKeys(etcd, "deleted");
    long revision = commitWrites(Map.of(Key.ofUtf8("deleted"), Optional.empty()));
    SourceWatermark earlier = source.readWatermark();
    etcd.compactHistory(revision);

    assertThat(source.isContinuation(earlier, source.readWatermark())).isTrue();
    writeKeys(etcd, "deleted");
    assertThat(source.isContinuation(earlier, source.readWatermark())).isTrue();
  }

  @Test
  void readsBacklogAboveResponseLimit() {
    SourceWatermark start = source.readWatermark();
    var writes = Map.of(Key.ofUtf8("large"), Optional.of(ByteString.copyFrom(new byte[1 << 20])));
    for (int count = 0; count < 40; count++) {
      commitWrites(writes);
    }

    try (var reader = source.openReader(0, start)) {
      for (long revision = start.version() + 1; revision <= start.version() + 40; revision++) {
        assertThat(reader.readCommit(revision).orElseThrow().writes()).isEqualTo(writes);
      }
    }
  }

  /** Waits until {@code cluster} answers, and commits one revision for each key. */
  private static void writeKeys(EtcdCluster cluster, String... keys) {
    cluster.readRevision();
    for (String key : keys) {
      cluster.commitWrites(Map.of(Key.ofUtf8(key), Optional.of(ByteString.EMPTY)));
    }
  }

  @Nested
  class TargetTest extends BatchTargetContract {
    @Override
    protected BatchTarget getTarget() {
      return target;
    }
  }
}
