package io.tidemark.registry.timeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.TestMetadataServer;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The source commits version N at second N, and one machine's clock is wrong. */
class WrongClockTest {
  enum Machine {
    METADATA,
    SIDECAR,
    METADATA_AND_SIDECAR,
    STORAGE
  }

  private static final Instant START = Instant.parse("2027-01-01T00:00:00.7Z");
  private static final String STORAGE_URL = "s3://bucket/prefix";
  private static final String LOCAL_DIRECTORY_URL = "file:///backup";
  private static final String LOCAL_SERVICE_URL = "s3://local/prefix";
  private static final RegistryState ONE_TASK =
      RegistryState.EMPTY.registerTask(createSpec("task", STORAGE_URL));

  private final AtomicLong second = new AtomicLong();

  @AutoClose private TestMetadataServer server;
  private MetadataClient metadata;
  private Timeline timeline;
  private volatile Machine wrongMachine = Machine.METADATA;
  private volatile long offsetSeconds;
  private volatile boolean hasStorageClock = true;
  private volatile boolean isStorageReachable = true;
  private volatile RegistryState registry = ONE_TASK;
  private int stalledSecondCount;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    server = new TestMetadataServer(directory);
    metadata = server.connectClient();
    restartProcess();
    runSeconds(5);
  }

  /** The clock is wrong from a step or from a reboot, and returns in two steps. */
  @ParameterizedTest
  @CsvSource({
    "METADATA,16,false,true,false",
    "METADATA,16,true,true,false",
    "METADATA,-16,false,true,false",
    "METADATA,3600,true,true,false",
    "SIDECAR,16,true,true,false",
    "METADATA_AND_SIDECAR,16,false,true,true",
    "METADATA_AND_SIDECAR,16,true,true,true",
    "METADATA_AND_SIDECAR,-60,true,true,true",
    "STORAGE,16,true,true,true",
    "METADATA,16,true,false,true",
    "SIDECAR,-16,true,false,true"
  })
  void resolvesEveryWallTimeExactlyOrRefusesIt(
      Machine machine, long offset, boolean isRebooted, boolean hasClock, boolean stalls) {
    hasStorageClock = hasClock;
    wrongMachine = machine;
    offsetSeconds = offset;
    if (isRebooted) {
      restartProcess();
    }
    runSeconds(20);
    offsetSeconds = offset / 2;
    runSeconds(10);
    offsetSeconds = 0;
    runSeconds(5);

    assertThat(stalledSecondCount >= 30).isEqualTo(stalls);
    for (long time = 1; time <= second.get(); time++) {
      long timestamp = Timestamps.fromInstant(START.plusSeconds(time));
      boolean isRefused =
          timeline.readClockSteps().stream().anyMatch(step -> step.containsTimestamp(timestamp));
      assertThat(isRefused)
          .as("second %d is refused", time)
          .isEqualTo(stalls && time > 5 && time <= 5 + stalledSecondCount);
      if (!isRefused) {
        assertThat(timeline.readInterval(timestamp).getVersion(timestamp)).isEqualTo(time);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {LOCAL_DIRECTORY_URL, LOCAL_SERVICE_URL})
  void stallsAlthoughTheStorageOfAnotherTaskSharesTheWrongClock(String url) {
    registry = ONE_TASK.registerTask(createSpec("local", url));

    resolvesEveryWallTimeExactlyOrRefusesIt(Machine.METADATA_AND_SIDECAR, 16, false, true, true);

    offsetSeconds = 16;
    assertThatThrownBy(timeline::advanceTimeline).hasMessageContaining("the storage of task task");
  }

  @ParameterizedTest
  @CsvSource({LOCAL_DIRECTORY_URL + ",5", LOCAL_SERVICE_URL + ",0"})
  void letsOnlyAServiceStandInForAStorageThatHasNotAnswered(String url, int expectedStallSeconds) {
    registry = ONE_TASK.registerTask(createSpec("local", url));
    isStorageReachable = false;
    restartProcess();

    runSeconds(5);

    assertThat(stalledSecondCount).isEqualTo(expectedStallSeconds);
  }

  @Test
  void namesTheWrongClock() {
    assertThat(timeline.readClockWarning()).isEmpty();
    offsetSeconds = 60;
    assertThat(timeline.readClockWarning().orElseThrow())
        .matches(
            ".*metadata server is 60.\\d s ahead of that of the storage of task task, and .* this process.*");

    wrongMachine = Machine.METADATA_AND_SIDECAR;
    assertThatThrownBy(timeline::advanceTimeline)
        .hasMessageMatching(
            ".*metadata server is 60.\\d s ahead of that of the storage of task task; .*");
  }

  @Test
  void confirmsTimesDuringAnOutageOfTheStorage() {
    isStorageReachable = false;
    runSeconds(30);
    assertThat(stalledSecondCount).isZero();

    wrongMachine = Machine.METADATA_AND_SIDECAR;
    offsetSeconds = 16;
    runSeconds(1);
    assertThat(stalledSecondCount).isEqualTo(1);
  }

  /** The time service and the storage are often unreachable for the same reason. */
  @Test
  void closesNoTimeAfterARebootUntilTheStorageHasAnswered() {
    long closedTs = timeline.readClosedTs();
    isStorageReachable = false;
    restartProcess();

    assertThatThrownBy(timeline::advanceTimeline).hasMessageContaining("storage's clock");
    assertThat(timeline.readClosedTs()).isEqualTo(closedTs);

    isStorageReachable = true;
    runSeconds(2);
    assertThat(timeline.readClosedTs()).isGreaterThan(closedTs);
  }

  private static TaskSpec createSpec(String name, String storageUrl) {
    return new TaskSpec(
        new TaskName(name),
        IncarnationId.generate(),
        storageUrl,
        Timestamps.fromInstant(START),
        KeyRanges.ALL,
        TaskSpec.DEFAULT_FLUSH_INTERVAL);
  }

  private void runSeconds(int count) {
    for (int index = 0; index < count; index++) {
      second.incrementAndGet();
      try {
        timeline.advanceTimeline();
      } catch (UnavailableException _) {
        stalledSecondCount++;
      }
    }
  }

  private Instant readClock(Machine... machines) {
    return START.plusSeconds(
        second.get() + (Set.of(machines).contains(wrongMachine) ? offsetSeconds : 0));
  }

  private Optional<Instant> readStorageClock(TaskSpec task) {
    if (!task.storageUrl().equals(STORAGE_URL)) {
      return Optional.of(readClock(Machine.SIDECAR, Machine.METADATA_AND_SIDECAR));
    }
    if (!isStorageReachable) {
      throw new UnavailableException("cannot reach " + task.storageUrl());
    }
    return Optional.of(readClock(Machine.STORAGE).truncatedTo(ChronoUnit.SECONDS))
        .filter(_ -> hasStorageClock);
  }

  private void restartProcess() {
    var ticker =
        new Ticker() {
          @Override
          public long read() {
            return Duration.ofSeconds(second.get()).toNanos();
          }
        };
    var clock =
        new ConfirmedClock(
            () -> readClock(Machine.METADATA, Machine.METADATA_AND_SIDECAR),
            () -> readClock(Machine.SIDECAR, Machine.METADATA_AND_SIDECAR),
            () -> registry,
            task -> new StorageClock(() -> readStorageClock(task), ticker, Runnable::run),
            ticker);
    timeline = new Timeline(metadata, new CountingSource(), clock, ticker);
  }

  private final class CountingSource implements ChangeSource {
    @Override
    public SourceWatermark readWatermark() {
      return new SourceWatermark("history", second.get(), List.of(ByteString.EMPTY));
    }

    @Override
    public CommitReader openReader(int partition, SourceWatermark after) {
      throw new AssertionError("a timeline reads no commits");
    }

    @Override
    public List<Row> scanSnapshot(long version, KeyRange range, int maxBytes) {
      throw new AssertionError("a timeline reads no rows");
    }

    @Override
    public void close() {}
  }
}
