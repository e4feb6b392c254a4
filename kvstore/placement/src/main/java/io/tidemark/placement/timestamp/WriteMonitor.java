package io.tidemark.placement.timestamp;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/** Records whether the latest write of a file has failed or hangs. Writes must not overlap. */
final class WriteMonitor {
  private static final Duration MAX_WRITE_DURATION = Duration.ofSeconds(10);

  private final Ticker ticker;
  private volatile OptionalLong pendingStartNanos = OptionalLong.empty();
  private volatile Optional<String> lastError = Optional.empty();

  WriteMonitor(Ticker ticker) {
    this.ticker = ticker;
  }

  void runWrite(Runnable write) {
    pendingStartNanos = OptionalLong.of(ticker.read());
    try {
      write.run();
      lastError = Optional.empty();
    } catch (RuntimeException e) {
      lastError = Optional.of(String.valueOf(e.getMessage()));
      throw e;
    } finally {
      pendingStartNanos = OptionalLong.empty();
    }
  }

  /** Thread-safe, and never blocks. */
  Optional<String> findError() {
    OptionalLong startNanos = pendingStartNanos;
    return startNanos.isPresent()
            && ticker.read() - startNanos.getAsLong() > MAX_WRITE_DURATION.toNanos()
        ? Optional.of(
            "a write has been pending for over %d s".formatted(MAX_WRITE_DURATION.toSeconds()))
        : lastError;
  }
}
