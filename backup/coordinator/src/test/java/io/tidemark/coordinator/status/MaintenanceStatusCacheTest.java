package io.tidemark.coordinator.status;

import static io.tidemark.coordinator.Fixtures.SPEC;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.archive.window.DamageReports;
import io.tidemark.coordinator.context.StorageCache;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MaintenanceStatusCacheTest {
  private static final TaskRecord TASK = RegistryState.EMPTY.registerTask(SPEC).tasks().getFirst();

  @Test
  void readsStorageAgainOnlyAfterMaxAge(@TempDir Path directory) {
    try (var storages = new StorageCache(_ -> ObjectStores.open("file://" + directory))) {
      var current = new MaintenanceStatusCache(storages, Duration.ZERO);
      var sampled = new MaintenanceStatusCache(storages, Duration.ofHours(1));
      assertThat(current.readDamage(TASK)).isEmpty();
      assertThat(sampled.readDamage(TASK)).isEmpty();

      var storage = storages.getStorage(SPEC);
      new DamageReports(storage.store(), storage.getLayout())
          .updateReport("log", Optional.of("a segment is missing"));

      assertThat(current.readDamage(TASK).orElseThrow()).contains("a segment is missing");
      assertThat(sampled.readDamage(TASK)).isEmpty();
    }
  }
}
