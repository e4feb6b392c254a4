package io.tidemark.cli.backup;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.BackupLayout;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.HistoryPeriod;
import io.tidemark.catalog.IncarnationSelector;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.command.JsonLines;
import io.tidemark.cli.option.RangeOptions;
import io.tidemark.cli.option.TimestampConverter;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.ChangeFollower;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.runtime.text.JsonTimestamp;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code backup changes}. */
@Command(
    name = "changes",
    description = {
      "Print committed writes as JSON Lines, in commit order. The value of a delete is null.",
      "To undo a write, restore to its commit_ts minus 1."
    },
    footer = {
      "  tidemark backup changes --storage s3://backups/prod --task payments \\",
      "      --from -10m --to latest --key account/42 --previous",
      "  tidemark backup changes --storage s3://backups/prod --task payments \\",
      "      --from earliest --to latest --prefix tenant/7/ --count-by 1m",
      "  tidemark backup changes --storage s3://backups/prod --task payments --from now --follow"
    })
final class BackupChangesCommand extends BaseCommand {
  private static final int MAX_PENDING_BYTES = 48 << 10;

  private record Write(
      @JsonTimestamp long commitTs, String commitTime, String key, @Nullable String value) {}

  /** A null {@code endKey} is the end of the key space. */
  private record DeletedRange(
      @JsonTimestamp long commitTs, String commitTime, String startKey, @Nullable String endKey) {}

  private record Replacement(@JsonUnwrapped Write write, @Nullable String previousValue) {}

  private record Resolved(@JsonTimestamp long resolvedTs) {}

  /** The value of {@code --from}. Its timestamp is empty for {@code earliest}. */
  record StartTime(OptionalLong timestamp, boolean isRelative) {}

  static final class FromConverter implements ITypeConverter<StartTime> {
    @Override
    public StartTime convert(String text) {
      return new StartTime(
          switch (text) {
            case "earliest" -> OptionalLong.empty();
            case "now" -> OptionalLong.of(Timestamps.fromInstant(Instant.now()));
            default -> OptionalLong.of(new TimestampConverter().convert(text));
          },
          text.startsWith("-"));
    }
  }

  @Mixin private BackupOptions backupOptions;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "TS",
      converter = FromConverter.class,
      description =
          "Print the writes after this time: 'earliest', 'now', "
              + TimestampConverter.FORMATS
              + ". A relative time before the window starts at the window.")
  private StartTime startTime;

  @Option(
      names = "--to",
      paramLabel = "TS",
      converter = RecoveryTargetConverter.class,
      description = "Print the writes up to and including this time, or 'latest'.")
  private @Nullable RecoveryTarget target;

  @Option(
      names = "--follow",
      description =
          "Instead of --to: print writes as they are published, until stopped. A line {\"resolved_ts\"} says that every write up to that time has been printed; pass it as --from to resume.")
  private boolean follows;

  @Mixin private RangeOptions rangeOptions;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "Exactly this key, besides any ranges. Repeatable.")
  private List<String> keyArguments = new ArrayList<>();

  @Option(
      names = "--previous",
      description =
          "Add previous_value, which is null if the key was absent. It also reads the state of the selected keys at --from.")
  private boolean printsPreviousValues;

  @Option(
      names = "--count-by",
      paramLabel = "DURATION",
      description = "Print only the number of puts and deletes of each such interval that has any.")
  private @Nullable Duration countInterval;

  @Mixin private TemporaryDirectoryOption temporaryDirectory;

  private final Supplier<JsonLines> pendingLines =
      Suppliers.memoize(() -> new JsonLines(rangeOptions.getEncoding(), MAX_PENDING_BYTES));

  @Override
  protected void execute() {
    if (countInterval != null && printsPreviousValues) {
      throw createUsageError("--count-by and --previous are mutually exclusive");
    }
    if (countInterval != null && countInterval.toMillis() < 1) {
      throw createUsageError("--count-by must be at least 1ms");
    }
    if (follows == (target != null)) {
      throw createUsageError("pass either --to or --follow");
    }
    if (follows && (countInterval != null || printsPreviousValues)) {
      throw createUsageError("--follow excludes --count-by and --previous");
    }
    KeyRanges ranges = rangeOptions.getRangesWithKeys(keyArguments);
    if (target == null) {
      followChanges(ranges);
    } else {
      printChanges(target, ranges);
    }
  }

  /** Returns {@code --from}, or the start of the window if that follows a relative time. */
  private OptionalLong resolveFromTs(Backup backup, long toTs) {
    if (!startTime.isRelative()) {
      return startTime.timestamp();
    }
    HistoryPeriod first = backupOptions.listPeriods(backup, startTime.timestamp(), toTs).getFirst();
    long earliestTs = first.backup().getEarliestTs();
    if (first.fromTs() >= earliestTs) {
      return startTime.timestamp();
    }
    printProgress(
        "--from is before the restorable window, so the listing starts at "
            + Timestamps.format(earliestTs));
    return OptionalLong.of(earliestTs);
  }

  private void followChanges(KeyRanges ranges) {
    OptionalLong fromTs = startTime.timestamp();
    if (startTime.isRelative()) {
      try (ObjectStore store = backupOptions.openStore()) {
        IncarnationSelector selector = backupOptions.createSelector(store);
        fromTs =
            resolveFromTs(
                Backup.open(store, selector.selectForFollowing(fromTs), selector.encryption()),
                Long.MAX_VALUE);
      }
    }
    try (var loop =
        new FollowLoop(
            backupOptions::openStore,
            (store, afterTs) ->
                new ChangeFollower(
                    backupOptions.createSelector(store),
                    afterTs,
                    ranges,
                    temporaryDirectory.getResources()),
            fromTs,
            this::printProgress)) {
      loop.runUntilStopped(
          this::printWrite,
          this::printRangeDelete,
          resolvedTs -> {
            printPendingLines();
            printJsonLine(new Resolved(resolvedTs));
            checkOutput();
          },
          /* stopsAtEnd= */ backupOptions.getIncarnation().isPresent());
    }
  }

  private void printChanges(RecoveryTarget target, KeyRanges ranges) {
    Optional<ChangeCounter> counter =
        Optional.ofNullable(countInterval)
            .map(interval -> new ChangeCounter(interval, this::printJsonLine));
    // For the latest provable time, damage in a child repeats the read after its ancestors' output.
    Set<BackupLayout> finished = new HashSet<>();
    try (ObjectStore store = backupOptions.openStore()) {
      RecoveryPoint.readTarget(
          store,
          backupOptions.selectLocation(store, startTime.timestamp(), target.findTimestamp()),
          target,
          ranges,
          point -> {
            OptionalLong fromTs = resolveFromTs(point.backup(), point.timestamp());
            for (HistoryPeriod period :
                backupOptions.listPeriods(point.backup(), fromTs, point.timestamp())) {
              if (!finished.contains(period.backup().layout())) {
                readChanges(period, point.ranges(), counter);
                finished.add(period.backup().layout());
              }
            }
            return point;
          });
    }
    counter.ifPresent(ChangeCounter::finishInterval);
  }

  private void readChanges(
      HistoryPeriod period, KeyRanges ranges, Optional<ChangeCounter> counter) {
    printProgress(
        "Listing the writes of incarnation %s up to %s"
            .formatted(period.backup().layout().incarnation(), Timestamps.format(period.toTs())));
    var reader = new BackupReader(period.backup(), temporaryDirectory.getResources());
    if (printsPreviousValues) {
      reader.exportChangesWithPreviousValues(
          period.fromTs(),
          period.toTs(),
          ranges,
          (change, previous) ->
              printJsonLine(new Replacement(formatWrite(change), formatValue(previous))));
    } else if (counter.isPresent()) {
      reader.exportChanges(
          period.fromTs(),
          period.toTs(),
          ranges,
          counter.get()::addChange,
          counter.get()::addRangeDelete);
    } else {
      reader.exportChangePages(
          period.fromTs(),
          period.toTs(),
          ranges,
          writes -> JsonLines.ofWrites(writes, rangeOptions.getEncoding()),
          this::printLines,
          this::printRangeDelete);
    }
  }

  private void printWrite(Change change) {
    pendingLines.get().addWrite(change);
    if (pendingLines.get().getSizeBytes() >= MAX_PENDING_BYTES) {
      printPendingLines();
    }
  }

  private void printPendingLines() {
    printLines(pendingLines.get());
  }

  private void printRangeDelete(RangeDelete delete) {
    printPendingLines();
    Key endKey = delete.range().endKey();
    printJsonLine(
        new DeletedRange(
            delete.commitTs(),
            Timestamps.toInstant(delete.commitTs()).toString(),
            rangeOptions.getEncoding().formatKey(delete.range().startKey()),
            endKey.isMaximum() ? null : rangeOptions.getEncoding().formatKey(endKey)));
  }

  private Write formatWrite(Change change) {
    return new Write(
        change.commitTs(),
        Timestamps.toInstant(change.commitTs()).toString(),
        rangeOptions.getEncoding().formatKey(change.key()),
        formatValue(change.value()));
  }

  private @Nullable String formatValue(@Nullable ByteString value) {
    return value == null ? null : rangeOptions.getEncoding().formatBytes(value.toByteArray());
  }
}
