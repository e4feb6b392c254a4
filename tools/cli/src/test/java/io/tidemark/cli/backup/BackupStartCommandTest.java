package io.tidemark.cli.backup;

import static io.tidemark.cli.backup.BackupStartCommand.startTaskIfAbsent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.SourceWatermark;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BackupStartCommandTest {
  @Test
  void usesATaskThatASidecarRegistersBetweenTheLookupAndTheStart() {
    var lookups = List.of(Optional.<String>empty(), Optional.of("recovered")).iterator();

    assertThat(startTaskIfAbsent(lookups::next, BackupStartCommandTest::refuseStart))
        .contains("recovered");
  }

  @Test
  void reportsARefusalIfNoTaskExists() {
    assertThatThrownBy(
            () -> startTaskIfAbsent(Optional::empty, BackupStartCommandTest::refuseStart))
        .hasMessage("refused");
  }

  private static void refuseStart() {
    throw new InvalidInputException("refused");
  }

  @Test
  void retriesASourceThatIsBrieflyUnavailable() {
    assertThat(BackupStartCommand.readVersion(createSource(2), Duration.ofMinutes(1))).isEqualTo(7);
  }

  @Test
  void reportsTheErrorOfTheSourceAfterTheTimeout() {
    assertThatThrownBy(
            () ->
                BackupStartCommand.readVersion(
                    createSource(Integer.MAX_VALUE), Duration.ofMillis(1)))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("deadline exceeded");
  }

  private static ChangeSource createSource(int failureCount) {
    var callCount = new AtomicInteger();
    return Reflection.newProxy(
        ChangeSource.class,
        (_, _, _) -> {
          if (callCount.getAndIncrement() < failureCount) {
            throw new UnavailableException("deadline exceeded");
          }
          return new SourceWatermark("history", 7, List.of());
        });
  }
}
