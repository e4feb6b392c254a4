package io.tidemark.etcd;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.RateLimiter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.FormatMethod;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.etcd.Programs.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Prints the lag, the catch-up time and the restore speed. It runs only if it is named. */
class EtcdBenchmark {
  private static final int KEY_COUNT = Integer.getInteger("keys", 200_000);
  private static final int WRITES_PER_SECOND = Integer.getInteger("rate", 1000);
  private static final int VALUE_BYTES = Integer.getInteger("valueBytes", 500);
  private static final int BACKLOG_KEY_COUNT = Integer.getInteger("backlogKeys", 160_000);
  private static final int BACKLOG_KEYS_PER_REVISION = Integer.getInteger("revisionKeys", 100);
  private static final int WRITER_COUNT = 64;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private EtcdCluster source;
  private volatile boolean isLoadStopped;

  @AfterEach
  void stopProcesses() {
    source.close();
    runProgram("cluster down --directory=%s/backup", directory);
  }

  @Test
  void measureBackupAndRestore() throws Exception {
    source = new EtcdCluster(directory, 3);
    writeKeys(KEY_COUNT, 100);
    Path storage = Files.createDirectories(directory.resolve("storage"));
    String backup = "--storage=file://%s --task=etcd".formatted(storage);
    String task = "etcd --cluster=%s/backup/cluster.toml".formatted(directory);
    runProgram(
        "backup start --source=%s %s --directory=%s/backup", source.getUrl(), backup, directory);

    try (ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        RateLimiter limiter = RateLimiter.create(WRITES_PER_SECOND);
        IntStream.range(0, WRITER_COUNT)
            .forEach(seed -> writers.execute(() -> runWriter(limiter, seed)));
        Thread.sleep(Duration.ofSeconds(5));
        measureLag(storage);
        runProgram("task pause %s", task);
        long pauseRevision = source.readRevision();
        writeKeys(BACKLOG_KEY_COUNT, BACKLOG_KEYS_PER_REVISION);
        System.out.printf("backlog: %d revisions%n", source.readRevision() - pauseRevision);
        runProgram("task resume %s", task);
        runProgram("task wait %s --until=now --timeout=2m", task);
      } finally {
        isLoadStopped = true;
      }
    }

    runProgram("task wait %s --until=now", task);
    try (var target = new EtcdCluster(directory, 3)) {
      Result restore =
          runProgram("restore %s --to=latest --target=%s --json", backup, target.getUrl());
      assertThat(
              target
                  .readState("", 0)
                  .equals(source.readState("", restore.getNumber("source_version"))))
          .as("whether the target equals the source at the restored revision")
          .isTrue();
    }
  }

  private void writeKeys(int keyCount, int keysPerRevision) {
    try (ExecutorService writers = Executors.newFixedThreadPool(WRITER_COUNT)) {
      for (int index = 0; index < keyCount; index += keysPerRevision) {
        int firstIndex = index;
        writers.execute(
            () -> commitKeys(firstIndex, keysPerRevision, new Random(firstIndex + keyCount)));
      }
    }
  }

  private void runWriter(RateLimiter limiter, int seed) {
    var random = new Random(seed);
    while (!isLoadStopped) {
      limiter.acquire();
      commitKeys(random.nextInt(1 + random.nextInt(KEY_COUNT)), 1, random);
    }
  }

  private void commitKeys(int firstIndex, int keyCount, Random random) {
    Map<Key, Optional<ByteString>> writes = new HashMap<>();
    for (int index = firstIndex; index < firstIndex + keyCount; index++) {
      writes.put(
          WriteLoad.createKey(index % KEY_COUNT), WriteLoad.createValue(random, VALUE_BYTES));
    }
    try {
      source.commitWrites(writes);
    } catch (UnavailableException _) {
      // Either outcome is right, because the restore is compared with etcd's own reads.
    }
  }

  /** Reads the stored checkpoint every 100 ms for 30 s. */
  private void measureLag(Path storage) throws IOException, InterruptedException {
    Path checkpoint;
    try (Stream<Path> files = Files.walk(storage, 3)) {
      checkpoint = files.filter(file -> file.endsWith("checkpoint.json")).findAny().orElseThrow();
    }
    long firstRevision = source.readRevision();
    var stopwatch = Stopwatch.createStarted();
    List<Long> lagsMillis = new ArrayList<>();
    while (stopwatch.elapsed().toSeconds() < 30) {
      long checkpointTs =
          Long.parseLong(Programs.findField(Files.readString(checkpoint), "checkpoint_ts"));
      lagsMillis.add(
          Duration.between(Timestamps.toInstant(checkpointTs), Instant.now()).toMillis());
      Thread.sleep(100);
    }
    System.out.printf(
        "%d writes/s; lag in ms by percentile: %s%n",
        (source.readRevision() - firstRevision) * 1000 / stopwatch.elapsed().toMillis(),
        Quantiles.percentiles().indexes(50, 99, 100).compute(lagsMillis));
  }

  @CanIgnoreReturnValue
  @FormatMethod
  private static Result runProgram(String format, Object... values) {
    return Programs.runTidemark(format, values).checkSuccess();
  }
}
