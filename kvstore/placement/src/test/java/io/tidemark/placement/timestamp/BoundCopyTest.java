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
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BoundCopyTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir private Path directory;
  private Path file;

  @BeforeEach
  void saveBound() {
    file = directory.resolve("timestamp-bound");
    try (var _ = new BoundCopy(directory, () -> 500)) {
      await().atMost(TIMEOUT).until(() -> Files.exists(file));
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
  void everyBoundIsSavedBeforeItIsUsed() {
    try (var copy =
        new BoundCopy(directory, BoundCopyTest::failRead, TIMEOUT, Thread::startVirtualThread)) {
      for (long boundTs : List.of(600L, 601L, 602L, 60_000L, 60_001L)) {
        copy.secureBound(boundTs);

        assertThat(new LocalCopy<>(file, Long.class).readValue()).contains(boundTs);
      }
    }
  }

  @Test
  void hungSaveDelaysOnlyOneBoundAndTheNextSaveHasTheHighest() {
    var writes = new LinkedBlockingQueue<Runnable>();
    try (var copy =
        new BoundCopy(directory, BoundCopyTest::failRead, Duration.ofMillis(1), writes::add)) {
      copy.secureBound(600);
      copy.secureBound(700);
      copy.secureBound(800);

      assertThat(writes).hasSize(1);
      writes.remove().run();
      assertThat(new LocalCopy<>(file, Long.class).readValue()).contains(800L);
      copy.secureBound(900);
      assertThat(writes).hasSize(1);
    }
  }

  @Test
  void boundIsUsedAlthoughItCannotBeSaved() throws IOException {
    Files.delete(file);
    try (var copy = new BoundCopy(directory, BoundCopyTest::failRead)) {
      Files.createDirectories(file.resolve("blockingDirectory"));

      assertThatCode(() -> copy.secureBound(600)).doesNotThrowAnyException();
    }
  }

  private static long failRead() {
    throw new UnavailableException("the periodic copy is disabled");
  }
}
