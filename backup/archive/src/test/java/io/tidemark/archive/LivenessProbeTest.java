package io.tidemark.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.StorageAccessException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LivenessProbeTest {
  @Test
  void callerNeedsNoRightToDelete(@TempDir Path directory) {
    var layout = new BackupLayout(new TaskName("payments"), IncarnationId.generate());
    try (ObjectStore store = ObjectStores.open("file://" + directory)) {
      ObjectStore restricted =
          Reflection.newProxy(
              ObjectStore.class,
              (_, method, arguments) -> {
                if (method.getName().equals("deleteObjects")) {
                  throw new StorageAccessException("Access Denied", null);
                }
                return method.invoke(store, arguments);
              });
      var probe = new LivenessProbe(restricted, layout);

      assertThat(probe.awaitAnswer(Duration.ofMillis(1))).isFalse();
      assertThat(probe.awaitAnswer(Duration.ofMillis(1))).as("with the object left").isFalse();
    }
  }
}
