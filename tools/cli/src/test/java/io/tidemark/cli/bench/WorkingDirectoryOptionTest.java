package io.tidemark.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TidemarkException;
import io.tidemark.cli.command.ShutdownGuard;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;

class WorkingDirectoryOptionTest {
  @Test
  void deletesTheTemporaryDirectoryOfASuccessfulRun() throws Exception {
    assertThat(new WorkingDirectoryOption().runInDirectory(WorkingDirectoryOptionTest::createFiles))
        .doesNotExist();
  }

  @Test
  void keepsOnlyTheLogsOfAFailedRun() throws IOException {
    var directory = new AtomicReference<Path>();
    WorkingDirectoryOption.Action<String> action =
        path -> {
          directory.set(createFiles(path));
          throw new TidemarkException("node-1 exited");
        };

    assertThatThrownBy(() -> new WorkingDirectoryOption().runInDirectory(action))
        .hasMessage("node-1 exited");

    assertThat(directory.get().resolve("target/logs/node-1.log")).exists();
    assertThat(directory.get().resolve("target/data")).doesNotExist();
    FileUtils.deleteDirectory(directory.get().toFile());
  }

  @Test
  void reportsAnyFailureAfterASignalAsAnInterruption() {
    var guard = new ShutdownGuard();
    WorkingDirectoryOption.Action<String> action =
        _ -> {
          guard.requestStop();
          throw new IllegalStateException("interrupted=" + Thread.interrupted());
        };

    assertThatThrownBy(() -> new WorkingDirectoryOption().runInDirectory(action, guard))
        .isInstanceOf(TidemarkException.class)
        .hasMessage("the run was interrupted")
        .hasRootCauseMessage("interrupted=true");
  }

  private static Path createFiles(Path directory) throws IOException {
    FileUtils.touch(directory.resolve("target/logs/node-1.log").toFile());
    FileUtils.touch(directory.resolve("target/data/node-1/raft/group-1/log/1.log").toFile());
    return directory;
  }
}
