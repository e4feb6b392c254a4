package io.tidemark.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupUsageTest {
  @Test
  void countsEachObjectOnceAcrossIntervals(@TempDir Path directory) {
    ObjectStore store = ObjectStores.open("file://" + directory);
    var layout = new BackupLayout(new TaskName("ledger"), IncarnationId.generate());
    Stream.concat(
            Stream.of("checkpoint.json", "window", "audit/entry", "snapshot/5.notes"),
            IntStream.range(0, 70).mapToObj(index -> "snapshot/" + index + "/manifest"))
        .forEach(name -> store.putImmutable(layout.getRootDirectory() + name, new byte[10]));

    BackupUsage usage = BackupUsage.measureUsage(store, layout);

    assertThat(usage.total()).isEqualTo(new Usage(74, 740));
    assertThat(usage.directories())
        .isEqualTo(Map.of("audit", new Usage(1, 10), "snapshot", new Usage(71, 710)));
  }
}
