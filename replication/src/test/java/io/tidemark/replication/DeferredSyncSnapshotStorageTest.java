package io.tidemark.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeferredSyncSnapshotStorageTest {
  @Test
  void writesTheListOfFilesOnlyWhenTheSnapshotIsComplete(@TempDir Path directory)
      throws IOException {
    RaftSettings.configureProcess();
    var options = new NodeOptions();
    options.setSnapshotUri(directory.toString());
    var storage = new DeferredSyncSnapshotStorage(options);

    try (var writer = (LocalSnapshotWriter) requireNonNull(storage.create())) {
      writer.saveMeta(
          SnapshotMeta.newBuilder().setLastIncludedIndex(5).setLastIncludedTerm(1).build());
      writer.addFile("table");
      assertThat(writer.sync()).isTrue();
      assertThat(Path.of(writer.getPath())).isEmptyDirectory();
    }

    try (var reader = storage.open()) {
      assertThat(reader.listFiles()).containsExactly("table");
    }
  }
}
