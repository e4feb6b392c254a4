package io.tidemark.archive.keys;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TaskName;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlaintextGuardTest {
  private static final TaskName TASK = new TaskName("payments");
  private static final int INCARNATION_COUNT = 8;

  @Test
  void readsTheIncarnationsConcurrentlyAndNamesTheFirstEncryptedOne(@TempDir Path directory) {
    try (ObjectStore files = ObjectStores.open("file://" + directory)) {
      for (int index = 0; index < INCARNATION_COUNT; index++) {
        var incarnation = new IncarnationId("incarnation-" + index);
        new CheckpointStore(files, new BackupLayout(TASK, incarnation))
            .createCheckpoint(
                new TaskDescriptor(TASK, incarnation, "test", 1, Optional.empty(), index >= 5));
      }
      var pendingReads = new CountDownLatch(INCARNATION_COUNT);
      ObjectStore store =
          Reflection.newProxy(
              ObjectStore.class,
              (_, method, arguments) -> {
                if (method.getName().equals("getObject")) {
                  pendingReads.countDown();
                  if (!pendingReads.await(30, TimeUnit.SECONDS)) {
                    throw new UnavailableException("the reads are not concurrent");
                  }
                }
                return method.invoke(files, arguments);
              });

      assertThatThrownBy(
              () -> new PlaintextGuard(store).checkNoEncryptedIncarnation(TASK, "advice"))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageContaining("incarnation-5");
    }
  }
}
