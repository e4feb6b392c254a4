package io.tidemark.testkit.chaos;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.coordinator.client.TaskOptions;
import io.tidemark.testkit.recording.LifecycleEvent;
import io.tidemark.testkit.recording.LifecycleEvent.Action;
import io.tidemark.testkit.recording.LifecycleEvent.Bounds;
import io.tidemark.testkit.recording.LifecycleEvent.Task;
import io.tidemark.testkit.recording.Recorder;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends task commands and records their acknowledgements. */
public record TaskCommandWorkload(
    TaskAdminClient admin,
    String storageUrl,
    int destinationCount,
    Optional<Path> keysetFile,
    Recorder recorder) {
  private static final Logger logger = LoggerFactory.getLogger(TaskCommandWorkload.class);

  /** Outlasts any round of faults, so that every command has a definite outcome. */
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(4);

  /** Begins the name of the directory of each destination after the first. */
  static final String DESTINATION_PREFIX = "destination-";

  /** Returns the task's destinations. */
  public List<Task> startTask(
      String name,
      List<Bounds> ranges,
      @Nullable Duration retention,
      UnaryOperator<TaskOptions> customizer) {
    TaskOptions options =
        TaskOptions.of(new TaskName(name), storageUrl).withRanges(Bounds.toKeyRanges(ranges));
    List<String> directories =
        IntStream.rangeClosed(1, destinationCount)
            .mapToObj(number -> number == 1 ? "" : DESTINATION_PREFIX + number)
            .toList();
    for (String directory : Iterables.skip(directories, 1)) {
      options = options.addDestination(storageUrl + "/" + directory);
    }
    if (retention != null) {
      options = options.withRetention(retention);
    }
    long invokedNanos = System.nanoTime();
    var reference =
        admin.startTask(
            customizer.apply(keysetFile.map(options::withEncryptionKeyset).orElse(options)),
            COMMAND_TIMEOUT);
    List<Task> destinations =
        Streams.zip(
                Stream.concat(Stream.of(reference), reference.getOtherDestinationsList().stream()),
                directories.stream(),
                (started, directory) ->
                    new Task(
                        name,
                        started.getIncarnation(),
                        started.getStartTs(),
                        ranges,
                        retention,
                        directory))
            .toList();
    recordAcknowledgement(Action.START, destinations, invokedNanos);
    return destinations;
  }

  private void recordAcknowledgement(Action action, List<Task> destinations, long invokedNanos) {
    long acknowledgedNanos = System.nanoTime();
    destinations.forEach(
        task ->
            recorder.recordLifecycleEvent(
                new LifecycleEvent(action, task, invokedNanos, acknowledgedNanos)));
  }

  /** Starts, pauses, resumes and removes one name, with varying ranges and start times. */
  void cycleTask(Random random, long minStartTs, BooleanSupplier isRunning)
      throws InterruptedException {
    var name = new TaskName("cycled");
    while (isRunning.getAsBoolean()) {
      sleepRandomly(random);
      List<Bounds> ranges =
          List.of(
              new Bounds("", "a/" + random.nextInt(10, 50)),
              new Bounds("a/" + random.nextInt(30, 99), ""));
      long startTs =
          Math.max(
              minStartTs,
              Timestamps.fromInstant(Instant.now().minusMillis(random.nextInt(10_000))));
      List<Task> task;
      try {
        task =
            startTask(
                name.value(),
                ranges,
                /* retention= */ null,
                options -> options.withStartTs(startTs));
      } catch (TidemarkException e) {
        logger.info("Task start was refused: {}", e.getMessage());
        continue;
      }
      sleepRandomly(random);
      if (random.nextBoolean()) {
        changeTask(Action.PAUSE, task, () -> admin.pauseTask(name, COMMAND_TIMEOUT));
        sleepRandomly(random);
        if (random.nextInt(4) > 0) {
          changeTask(Action.RESUME, task, () -> admin.resumeTask(name, COMMAND_TIMEOUT));
        }
      }
      sleepRandomly(random);
      changeTask(Action.REMOVE, task, () -> admin.removeTask(name, COMMAND_TIMEOUT));
    }
  }

  private void changeTask(Action action, List<Task> destinations, Runnable command) {
    long invokedNanos = System.nanoTime();
    command.run();
    recordAcknowledgement(action, destinations, invokedNanos);
  }

  private static void sleepRandomly(Random random) throws InterruptedException {
    Thread.sleep(random.nextInt(6000));
  }
}
