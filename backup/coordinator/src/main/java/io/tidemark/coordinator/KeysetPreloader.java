package io.tidemark.coordinator;

import io.tidemark.api.TidemarkException;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the keyset of each task. A process keeps what a key service has unwrapped, so a standby can
 * then become the owner during an outage of that service.
 */
record KeysetPreloader(Supplier<RegistryState> registry) implements PeriodicTask.Action {
  private static final Logger logger = LoggerFactory.getLogger(KeysetPreloader.class);

  @Override
  public void run() {
    registry.get().tasks().stream()
        .flatMap(task -> task.spec().findKeysetFile().stream())
        .distinct()
        .forEach(KeysetPreloader::loadKeyset);
  }

  private static void loadKeyset(Path file) {
    try {
      var _ = Encryption.load(file);
    } catch (TidemarkException e) {
      logger.warn("Cannot open keyset {}: {}", file, e.getMessage());
    }
  }
}
