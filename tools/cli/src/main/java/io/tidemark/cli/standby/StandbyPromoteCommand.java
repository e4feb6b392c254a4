package io.tidemark.cli.standby;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Booleans;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.cli.backup.RestoreCommand;
import io.tidemark.cli.option.TimestampConverter;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.registry.standby.Promotion;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbySpec;
import io.tidemark.registry.task.OtherChild;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.restore.standby.StandbyDriver;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.text.JsonTimestamp;
import io.tidemark.storage.StorageUrl;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code standby promote}. */
@Command(
    name = "promote",
    description = {
      "Make the standby writable. Unless it detaches, it ends the source's incarnation and continues the backup.",
      "Without --yes, only check it. Run the same command again to resume."
    },
    footer = {
      "  tidemark standby promote --cluster standby.toml --lost-cluster ID --yes",
      "  tidemark standby promote --cluster standby.toml --source-cluster old.toml --yes",
      "  tidemark standby promote --cluster drill.toml --detach --yes"
    })
final class StandbyPromoteCommand extends StandbyClusterCommand {
  private record Result(
      @JsonTimestamp @Nullable Long promotedTs,
      double elapsedSeconds,
      @JsonTimestamp @Nullable Long finalCheckpointTs,
      @Nullable String childIncarnation,
      List<DestinationResult> destinations,
      boolean dryRun) {}

  /** {@code childIncarnation} is null where the backup is not continued. */
  private record DestinationResult(
      String storageUrl,
      @JsonTimestamp long finalCheckpointTs,
      @Nullable String childIncarnation,
      boolean takesSnapshot) {
    static List<DestinationResult> listResults(StandbySpec spec, Promotion promotion) {
      List<DestinationResult> results = new ArrayList<>();
      promotion
          .finalTimestamps()
          .forEach(
              (url, finalTs) -> {
                Optional<OtherChild> other =
                    promotion.otherChildren().stream()
                        .filter(child -> child.storageUrl().equals(url))
                        .findFirst();
                boolean hasChild = other.isPresent() || url.equals(spec.storageUrl());
                results.add(
                    new DestinationResult(
                        url,
                        finalTs,
                        hasChild
                            ? other
                                .map(
                                    child ->
                                        OtherChild.deriveId(spec.deriveChildId(), child.parent()))
                                .orElse(spec.deriveChildId())
                                .value()
                            : null,
                        other.filter(child -> child.baseTs() == null).isPresent()));
              });
      return results;
    }

    String formatText() {
      return "The backup in %s has ended at %s."
              .formatted(storageUrl, Timestamps.format(finalCheckpointTs))
          + (childIncarnation == null
              ? ""
              : " It continues as incarnation %s%s."
                  .formatted(childIncarnation, takesSnapshot ? ", with a new base snapshot" : ""));
    }
  }

  private record AbortResult(int abortedCount) {}

  @Option(
      names = "--source-cluster",
      paramLabel = "FILE",
      description =
          "A planned switchover: the source's ranges become read-only, and no acknowledged write is lost.")
  private @Nullable Path sourceConfig;

  @Option(
      names = "--lost-cluster",
      paramLabel = "ID",
      description =
          "State that the source, which has this ID, is lost. Its writes after the last checkpoint are given up. If it returns, it refuses writes.")
  private @Nullable String lostClusterId;

  @Option(
      names = "--detach",
      description =
          "A drill or a clone: the source and its backup go on, and this cluster is not backed up. It needs no storage.")
  private boolean isDetaching;

  @Option(
      names = "--lost-storage",
      description =
          "With --detach: state that a backup that cannot be read is lost, and replace the promotion in progress.")
  private boolean isStorageLost;

  @Option(
      names = "--to",
      paramLabel = "TS",
      converter = TimestampConverter.class,
      description =
          "Discard the writes after this time, which the standby must not have passed: "
              + TimestampConverter.FORMATS
              + ".")
  private @Nullable Long requestedTs;

  @Option(
      names = "--replace-successor",
      paramLabel = "ID",
      description =
          "State that the incarnation's earlier successor is lost. If it is not, both clusters are writable.")
  private @Nullable String replacedSuccessor;

  @Option(
      names = "--storage",
      paramLabel = "URL",
      description =
          "Another destination of the task, which is ended and continued too. Repeatable. With --source-cluster, the default is the source's URL.")
  private List<String> storageUrls = new ArrayList<>();

  @Option(
      names = "--skip-storage",
      paramLabel = "URL",
      description =
          "State that this destination of the task is lost. It is neither ended nor continued. Repeatable.")
  private List<String> skippedStorages = new ArrayList<>();

  @Option(
      names = "--abort",
      description =
          "Make the source of a planned switchover writable again, unless that is final. If the standby is lost, pass the source's file as --cluster.")
  private boolean isAborting;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "10m",
      description = "How long to wait for the backup or the standby. Default: 10m.")
  private Duration timeout;

  @Option(names = "--yes", description = "Promote the standby.")
  private boolean isConfirmed;

  @Override
  void checkOptions() {
    int modeCount = Booleans.countTrue(sourceConfig != null, lostClusterId != null, isDetaching);
    if (isAborting) {
      if (lostClusterId != null || isDetaching || requestedTs != null) {
        throw createUsageError("--abort excludes --lost-cluster, --detach and --to");
      }
    } else if (modeCount != 1) {
      throw createUsageError(
          "pass exactly one of --source-cluster FILE, --lost-cluster ID and --detach; 'tidemark backup list' prints the source's ID");
    }
    if (replacedSuccessor != null && (isDetaching || isAborting)) {
      throw createUsageError("--replace-successor excludes --detach and --abort");
    }
    if ((isDetaching || isAborting) && !(storageUrls.isEmpty() && skippedStorages.isEmpty())) {
      throw createUsageError("--storage and --skip-storage exclude --detach and --abort");
    }
    storageUrls.forEach(StorageUrl::checkNewUrl);
    if (isStorageLost && !isDetaching) {
      throw createUsageError("--lost-storage needs --detach");
    }
    if (requestedTs != null && requestedTs == 0) {
      throw createUsageError("--to must be a time of the backup");
    }
  }

  @Override
  void executeWithDriver(StandbyDriver driver) {
    if (isAborting) {
      boolean isAborted = driver.abortPromotion(sourceConfig, new CoordinatorCalls());
      printResult(
          new AbortResult(isAborted ? 1 : 0),
          isAborted
              ? "Aborted the switchover. The source is writable."
              : "There is no promotion to abort.");
      return;
    }
    var stopwatch = Stopwatch.createStarted();
    StandbyRecord record =
        driver.promoteStandby(
            new StandbyDriver.PromotionOptions(
                sourceConfig,
                lostClusterId,
                requireNonNullElse(requestedTs, 0L),
                replacedSuccessor,
                isStorageLost,
                storageUrls,
                skippedStorages,
                timeout),
            !isConfirmed,
            new CoordinatorCalls(),
            this::printProgress);
    Promotion promotion = requireNonNull(record.promotion());
    boolean hasChild = promotion.continuesBackup() && isConfirmed;
    var result =
        new Result(
            promotion.promotedTs() == 0 ? null : promotion.promotedTs(),
            stopwatch.elapsed().toMillis() / 1e3,
            hasChild ? promotion.finalTs() : null,
            hasChild ? record.spec().deriveChildId().value() : null,
            hasChild ? DestinationResult.listResults(record.spec(), promotion) : List.of(),
            !isConfirmed);
    String time =
        promotion.promotedTs() == 0
            ? "the source's final checkpoint"
            : Timestamps.format(promotion.promotedTs());
    if (hasChild) {
      recordCommand(record, "standby promote", "promoted the standby at " + time);
    }
    printResult(
        result,
        !isConfirmed
            ? "Dry run; add --yes to promote the standby at %s.".formatted(time)
            : "Promoted the standby at %s in %.1f s.%n".formatted(time, result.elapsedSeconds())
                + (hasChild
                    ? result.destinations().stream()
                        .map(DestinationResult::formatText)
                        .collect(Collectors.joining("\n"))
                    : "This cluster is not backed up."));
  }

  private static final class CoordinatorCalls implements StandbyDriver.Coordinators {
    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(2);

    @Override
    public void checkAdmission(ClusterConfig config, TaskSpec child) {
      RestoreCommand.checkAdmission(config, child);
    }

    @Override
    public void requestFlush(ClusterConfig config, TaskName task, long timestamp) {
      try (var client = TaskAdminClient.connect(config)) {
        var _ = client.waitForCheckpoint(task, OptionalLong.of(timestamp), FLUSH_TIMEOUT);
      } catch (TidemarkException _) {
        // The promotion reads the checkpoint from storage, and says what it waits for.
      }
    }
  }
}
