package io.tidemark.cli.backup;

import static io.tidemark.cli.backup.BackupStartCommand.startTaskIfAbsent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.InvalidInputException;
import java.util.List;
import java.util.Optional;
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
}
