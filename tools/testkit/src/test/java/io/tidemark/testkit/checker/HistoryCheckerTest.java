package io.tidemark.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class HistoryCheckerTest {
  @Test
  void replaysExactlyTheObjectsThatARestoreReads() {
    var layout = new BackupLayout(new TaskName("main"), new IncarnationId("first"));
    Predicate<String> isReplayed =
        name -> HistoryChecker.isRestoreInput(layout.getRootDirectory(), name);

    assertThat(
            List.of(
                layout.getCheckpointName(),
                layout.getWindowName(),
                layout.getSegmentName(Instant.EPOCH, "node-1", 1, 1),
                layout.generateCombinedName(Instant.EPOCH, "node-1", Set.of(1L)),
                layout.generateSnapshotFileName(1),
                layout.getManifestName(1),
                layout.generateCompactedLogDirectory(1, 2) + "manifest"))
        .allMatch(isReplayed);
    assertThat(
            List.of(
                layout.getVerificationName(),
                layout.getDamageReportsName(),
                layout.getUploadProbeName(),
                layout.generateProbeName()))
        .noneMatch(isReplayed);
  }
}
