package io.tidemark.restore.read;

import static io.tidemark.restore.TestBackup.LAYOUT;
import static io.tidemark.restore.TestBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.store.ClockStep;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.restore.TestBackup;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WallTimeTest {
  private static final ClockStep STEP = new ClockStep(START_TS + 10, START_TS + 30);
  private static final long AMBIGUOUS_TS = START_TS + 20;

  @Test
  void refusesOnlyAWallTimeWithinAClockStep(@TempDir Path directory) {
    var backup = new TestBackup(directory, Encryption.NONE);
    backup.writeSnapshot();
    backup.publishCheckpoint(AMBIGUOUS_TS + 1);
    new CheckpointStore(backup.getStore(), LAYOUT)
        .updateCheckpoint(current -> CheckpointTransitions.addClockSteps(current, List.of(STEP)));
    var location = new BackupLocation("file://" + directory, LAYOUT, /* keysetFile= */ null);
    ToLongFunction<RecoveryTarget> resolver =
        target ->
            RecoveryPoint.resolveTarget(backup.getStore(), location, target, KeyRanges.ALL)
                .timestamp();

    assertThatThrownBy(
            () -> resolver.applyAsLong(new RecoveryTarget.At(AMBIGUOUS_TS, /* isWallTime= */ true)))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("ambiguous");
    assertThat(resolver.applyAsLong(new RecoveryTarget.At(STEP.afterTs(), /* isWallTime= */ true)))
        .isEqualTo(STEP.afterTs());
    assertThat(resolver.applyAsLong(new RecoveryTarget.At(AMBIGUOUS_TS))).isEqualTo(AMBIGUOUS_TS);
    assertThat(resolver.applyAsLong(new RecoveryTarget.Latest())).isEqualTo(AMBIGUOUS_TS + 1);
  }
}
