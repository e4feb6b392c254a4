package io.tidemark.placement.timestamp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.UnavailableException;
import io.tidemark.metadata.zookeeper.LocalCopy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoundCopyTest {
  @TempDir private Path directory;
  private Path file;

  @BeforeEach
  void saveBound() {
    file = directory.resolve("timestamp-bound");
    try (var _ = new BoundCopy(directory, () -> 500)) {
      await().atMost(Duration.ofSeconds(30)).until(() -> Files.exists(file));
    }
  }

  @Test
  void boundDoesNotFallWithTheMetadataAcrossARestart() {
    try (var copy = new BoundCopy(directory, () -> 100)) {
      assertThat(copy.readBound()).isEqualTo(500);
    }
  }

  @Test
  void damagedCopyIsIgnored() throws IOException {
    Files.writeString(file, Files.readString(file).replace("\n500", "\n700"));

    try (var copy = new BoundCopy(directory, () -> 100)) {
      assertThat(copy.readBound()).isEqualTo(100);
    }
  }

  @Test
  void firstBoundAndBoundAfterAClockStepAreSavedBeforeTheyAreUsed() {
    var stepSeconds = new AtomicLong();
    var savedCopy = new LocalCopy<>(file, Long.class);
    try (var copy =
        new BoundCopy(
            directory,
            () -> 100,
            () -> Instant.now().plusSeconds(stepSeconds.get()),
            Duration.ofSeconds(30))) {
      copy.secureBound(600);
      assertThat(savedCopy.readValue()).contains(600L);

      stepSeconds.set(60);
      copy.secureBound(700);
      assertThat(savedCopy.readValue()).contains(700L);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void boundAfterAClockStepDuringTheReplicationOfThePreviousOneIsSaved(int earlierRenewalCount) {
    var stepSeconds = new AtomicLong();
    try (var copy =
        new BoundCopy(
            directory,
            () -> {
              throw new UnavailableException("the periodic copy is disabled");
            },
            () -> Instant.now().plusSeconds(stepSeconds.get()),
            Duration.ofSeconds(30))) {
      for (int i = 0; i < earlierRenewalCount; i++) {
        copy.secureBound(600);
      }
      stepSeconds.set(60);
      copy.secureBound(601); // Computed before the step.

      copy.secureBound(60_000);

      assertThat(new LocalCopy<>(file, Long.class).readValue()).contains(60_000L);
    }
  }

  @Test
  void boundIsUsedAlthoughItCannotBeSaved() throws IOException {
    Files.delete(file);
    try (var copy =
        new BoundCopy(
            directory,
            () -> {
              throw new UnavailableException("the periodic copy is disabled");
            })) {
      Files.createDirectories(file.resolve("blockingDirectory"));

      assertThatCode(() -> copy.secureBound(600)).doesNotThrowAnyException();
    }
  }
}
