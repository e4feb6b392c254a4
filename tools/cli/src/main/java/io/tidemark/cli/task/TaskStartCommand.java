package io.tidemark.cli.task;

import com.google.common.collect.Iterables;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.TaskReference;
import io.tidemark.cli.option.RangeOptions;
import io.tidemark.cli.option.TimestampConverter;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.coordinator.client.TaskOptions;
import io.tidemark.runtime.text.JsonTimestamp;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code task start}. */
@Command(
    name = "start",
    description =
        "Register a backup task. It takes a base snapshot, and streams every later write.",
    footer = {
      "  tidemark task start payments --storage s3://backups/prod --retention 35d",
      "  tidemark task start payments --storage s3://backups/prod --storage s3://reserve/prod",
      "  tidemark task start accounts --storage file:///mnt/backups --prefix a/"
    })
final class TaskStartCommand extends NamedTaskCommand {
  private record Destination(String storageUrl, String incarnation) {}

  private record Result(
      String name,
      String incarnation,
      @JsonTimestamp long startTs,
      List<Destination> destinations) {}

  @Option(
      names = "--storage",
      required = true,
      paramLabel = "URL",
      description =
          "s3://BUCKET/PREFIX, azure://CONTAINER/PREFIX, gs://BUCKET/PREFIX, or file:///DIRECTORY on a file system that all servers share. Repeat it for up to three destinations, each a whole backup.")
  private List<String> storageUrls;

  @Option(
      names = "--start-ts",
      paramLabel = "TS",
      converter = TimestampConverter.class,
      description =
          "The earliest restorable time, within the store's history window: "
              + TimestampConverter.FORMATS
              + ". Default: now.")
  private @Nullable Long startTs;

  @Mixin private RangeOptions rangeOptions;

  @Option(
      names = "--flush-interval",
      paramLabel = "DURATION",
      description =
          "How often each node uploads a segment. Default: 250ms, or 160ms with over 16 nodes; 2s while the cluster has no writes.")
  private @Nullable Duration flushInterval;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description = "The length of the restorable window, such as 35d. Default: keep everything.")
  private @Nullable Duration retention;

  @Option(
      names = "--encryption-keyset",
      paramLabel = "FILE",
      description = "Encrypt with this Tink keyset, which every server must have at the same path.")
  private @Nullable Path keysetFile;

  @Mixin private RetryTimeoutOption timeoutOption;

  @Override
  void executeOnTask(TaskAdminClient client, TaskName name) {
    TaskOptions options =
        TaskOptions.of(name, storageUrls.getFirst()).withRanges(rangeOptions.getRanges());
    for (String storageUrl : Iterables.skip(storageUrls, 1)) {
      options = options.addDestination(storageUrl);
    }
    options = startTs == null ? options : options.withStartTs(startTs);
    options = flushInterval == null ? options : options.withFlushInterval(flushInterval);
    options = retention == null ? options : options.withRetention(retention);
    options = keysetFile == null ? options : options.withEncryptionKeyset(keysetFile);
    TaskReference task = client.startTask(options, timeoutOption.getTimeout());
    List<Destination> destinations =
        Stream.concat(Stream.of(task), task.getOtherDestinationsList().stream())
            .map(started -> new Destination(started.getStorageUrl(), started.getIncarnation()))
            .toList();
    printResult(
        new Result(task.getName(), task.getIncarnation(), task.getStartTs(), destinations),
        "Started task %s, incarnation %s, at %s."
                .formatted(name, task.getIncarnation(), Timestamps.format(task.getStartTs()))
            + destinations.stream()
                .skip(1)
                .map(
                    other ->
                        "\nIts incarnation in %s is %s."
                            .formatted(other.storageUrl(), other.incarnation()))
                .collect(Collectors.joining()));
    if (task.hasStorageWarning()) {
      printProgress("Note: " + task.getStorageWarning() + ".");
    }
    printProgress(
        "Nothing is restorable until the base snapshot completes. To wait for it: tidemark task wait %s --until now"
            .formatted(name));
  }
}
