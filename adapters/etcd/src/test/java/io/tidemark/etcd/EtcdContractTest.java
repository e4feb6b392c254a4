package io.tidemark.etcd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.source.BatchTarget;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.Row;
import io.tidemark.feedcontract.AdapterContract;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EtcdContractTest extends AdapterContract {
  @AutoClose private static EtcdCluster etcd;
  @AutoClose private static ChangeSource source;
  @AutoClose private static BatchTarget target;

  @BeforeAll
  static void startEtcd(@TempDir Path directory) throws IOException {
    etcd = new EtcdCluster(directory, 1);
    source = new EtcdAdapter().openSource(etcd.getUrl());
    target = new EtcdAdapter().openTarget(etcd.getUrl());
  }

  /** The larger value fits in a put, but not in a transaction with a comparison. */
  @ParameterizedTest
  @ValueSource(ints = {1, (3 << 19) - 60})
  void writesNoRowUnderTheProgressKeyOfALaterRestore(int valueBytes) {
    var row = new Row(Key.ofUtf8("late"), ByteString.copyFrom(new byte[valueBytes]));
    try (BatchTarget slowTarget = new EtcdAdapter().openTarget(etcd.getUrl())) {
      assertThat(slowTarget.replaceProgress(Optional.empty(), Optional.of("first"))).isTrue();
      assertThat(target.replaceProgress(Optional.of("first"), Optional.empty())).isTrue();
      assertThat(target.replaceProgress(Optional.empty(), Optional.of("second"))).isTrue();

      assertThatThrownBy(() -> slowTarget.writeRows(List.of(row)))
          .hasMessageContaining("another process has ended the restore");
    } finally {
      var _ = target.replaceProgress(Optional.of("second"), Optional.empty());
    }
    assertThat(etcd.readState("late", 0)).isEmpty();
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

  @Override
  protected BatchTarget getTarget() {
    return target;
  }
}
