package io.tidemark.cli.backup;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.window.VerificationPosition;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.HistoryPeriod;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.RangeOptions;
import io.tidemark.cli.option.TimestampConverter;
import io.tidemark.restore.read.VersionHistory;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.verify.BackupVerifier;
import io.tidemark.restore.verify.Shard;
import io.tidemark.restore.verify.VerificationProgress;
import io.tidemark.restore.verify.VerificationRequest;
import io.tidemark.restore.verify.VerificationRequest.Depth;
import io.tidemark.runtime.text.JsonTimestamp;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code backup verify}. */
@Command(
    name = "verify",
    description =
        "Read a backup and check its checksums, continuity and coverage. Exit status 3 means damage.",
    footer = {
      "  tidemark backup verify --storage s3://backups/prod --task payments --structure",
      "  tidemark backup verify --storage s3://backups/prod --task payments --from -1d",
      "  tidemark backup verify --storage s3://backups/prod --task payments --shard 3/16 --progress-file verify.json"
    })
final class BackupVerifyCommand extends BaseCommand {
  private record Result(
      String task,
      String incarnation,
      @JsonTimestamp long fromTs,
      @JsonTimestamp long toTs,
      Depth depth,
      String shard,
      long objectCount,
      long recordCount,
      long logicalBytes,
      @Nullable String checksum,
      List<VerifiedPeriod> periods) {}

  private record VerifiedPeriod(
      String incarnation, @JsonTimestamp long fromTs, @JsonTimestamp long toTs) {}

  private record VerifiedHistory(
      List<VerifiedPeriod> periods, ScanTotals totals, Optional<String> checksum) {}

  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

  @Mixin private BackupOptions backupOptions;

  @Option(
      names = "--from",
      paramLabel = "TS",
      converter = TimestampConverter.class,
      description =
          "The first time to verify: " + TimestampConverter.FORMATS + ". Default: the earliest.")
  private Optional<Long> requestedFromTs = Optional.empty();

  @Option(
      names = "--to",
      paramLabel = "TS",
      converter = TimestampConverter.class,
      description = "The last time to verify. Default: the checkpoint.")
  private Optional<Long> requestedToTs = Optional.empty();

  @Option(
      names = "--structure",
      description =
          "Only check that every object exists with its size, and that the log has no gap. It does not find changed bytes.")
  private boolean isStructural;

  @Option(
      names = "--shard",
      paramLabel = "NUMBER/COUNT",
      description =
          "Read only this share of the files. Run each NUMBER from 1 to COUNT, on separate machines.")
  private Shard shard = Shard.ALL;

  @Option(
      names = "--progress-file",
      paramLabel = "FILE",
      description = "Save the progress here, and resume from it. Success deletes the file.")
  private Optional<Path> progressPath = Optional.empty();

  @Mixin private RangeOptions rangeOptions;
  @Mixin private TemporaryDirectoryOption temporaryDirectory;

  @Override
  protected void execute() throws IOException {
    if (isStructural && rangeOptions.isSpecified()) {
      throw createUsageError("--structure checks all keys; omit --range and --prefix");
    }
    var request =
        new VerificationRequest(
            toOptionalLong(requestedFromTs),
            toOptionalLong(requestedToTs),
            rangeOptions.getRanges(),
            isStructural ? Depth.STRUCTURE : Depth.FULL,
            shard);
    try (ObjectStore store = backupOptions.openStore()) {
      Backup backup = backupOptions.openBackup(store, request.fromTs(), request.toTs());
      VerifiedHistory result = verifyHistory(backup, request);
      long toTs = result.periods().getLast().toTs();
      String incarnation = backup.layout().incarnation().value();
      ScanTotals totals = result.totals();
      Optional<String> checksum = result.checksum();
      String description =
          describeResult(result)
              + checksum.map(value -> " Checksum at the last time: " + value).orElse("");
      printResult(
          new Result(
              backup.layout().task().value(),
              incarnation,
              result.periods().getFirst().fromTs(),
              toTs,
              request.depth(),
              shard.toString(),
              totals.objectCount(),
              totals.recordCount(),
              totals.logicalBytes(),
              checksum.orElse(null),
              result.periods()),
          description);
    }
  }

  /** The checksum needs a merge of whole files, which can be neither shared nor resumed. */
  private boolean needsChecksum() {
    return !isStructural && shard.equals(Shard.ALL) && progressPath.isEmpty();
  }

  /**
   * Verifies the periods of the ancestors that the request includes, and then that of {@code
   * backup}.
   */
  private VerifiedHistory verifyHistory(Backup backup, VerificationRequest request)
      throws IOException {
    List<HistoryPeriod> periods =
        backupOptions.listPeriods(
            backup, request.fromTs(), request.toTs().orElse(backup.getCheckpointTs()));
    long fromTs = periods.getFirst().fromTs();
    Optional<VerificationProgressFile> file =
        progressPath.map(
            path ->
                new VerificationProgressFile(
                    path, backupOptions.getStorageUrl(), backup, request.withFromTs(fromTs)));
    Optional<VerificationProgress> saved =
        file.flatMap(VerificationProgressFile::readProgress)
            // A position in an ancestor before the first period does not apply to any of them.
            .filter(
                progress ->
                    progress.toTs() >= periods.getFirst().backup().checkpoint().task().startTs());
    saved.ifPresent(progress -> printProgress("Resuming. " + describeProgress(progress)));
    int resumedIndex = saved.map(progress -> findPeriodIndex(periods, progress.toTs())).orElse(0);
    VerificationPosition position =
        saved.map(VerificationProgress::position).orElse(VerificationPosition.START);
    ScanTotals totals = saved.map(VerificationProgress::totals).orElse(ScanTotals.EMPTY);

    List<VerifiedPeriod> verified = new ArrayList<>();
    Optional<String> checksum = Optional.empty();
    Consumer<VerificationProgress> estimator = createEstimator(periods, request, totals);
    for (int index = 0; index < periods.size(); index++) {
      HistoryPeriod period = periods.get(index);
      String incarnation = period.backup().layout().incarnation().value();
      if (index < resumedIndex) {
        verified.add(new VerifiedPeriod(incarnation, period.fromTs(), period.toTs()));
        continue;
      }
      // The bounds between periods are explicit, so that retention cannot open a gap unnoticed.
      VerificationRequest bounded =
          index == 0 && request.fromTs().isEmpty() ? request : request.withFromTs(period.fromTs());
      boolean isLast = index == periods.size() - 1;
      var verifier =
          new BackupVerifier(
              isLast ? bounded : bounded.withToTs(period.toTs()),
              temporaryDirectory.getResources());
      Consumer<VerificationProgress> listener = createListener(file, verified).andThen(estimator);
      VerificationProgress result;
      if (isLast && needsChecksum()) {
        var checked = verifier.verifyWithChecksum(period.backup(), totals, listener);
        result = checked.progress();
        checksum = Optional.of(checked.checksum().toString());
      } else {
        result = verifier.verifyBackup(period.backup(), position, totals, listener);
      }
      if (request.depth() == VerificationRequest.Depth.FULL && request.shard().number() == 1) {
        // Not part of the verifier, because a copy must go on past these times.
        new VersionHistory(period.backup(), temporaryDirectory.getResources())
            .checkInterval(result.fromTs(), result.toTs());
      }
      verified.add(new VerifiedPeriod(incarnation, result.fromTs(), result.toTs()));
      position = VerificationPosition.START;
      totals = result.totals();
    }
    if (file.isPresent()) {
      file.get().deleteFile();
    }
    return new VerifiedHistory(verified, totals, checksum);
  }

  /** Reports the share of the bytes that remained after {@code initialTotals}. */
  private Consumer<VerificationProgress> createEstimator(
      List<HistoryPeriod> periods, VerificationRequest request, ScanTotals initialTotals) {
    if (isStructural) {
      return _ -> {};
    }
    var estimate = new ProgressEstimate("Read", this::printProgress);
    Supplier<Long> expectedBytes =
        Suppliers.memoize(
            () ->
                periods.stream().mapToLong(period -> estimateLogicalBytes(period, request)).sum());
    return progress ->
        estimate.reportFraction(
            () ->
                (double) (progress.totals().logicalBytes() - initialTotals.logicalBytes())
                    / (expectedBytes.get() - initialTotals.logicalBytes()));
  }

  private long estimateLogicalBytes(HistoryPeriod period, VerificationRequest request) {
    try {
      return new BackupVerifier(
              request.withFromTs(period.fromTs()).withToTs(period.toTs()),
              temporaryDirectory.getResources())
          .estimateLogicalBytes(period.backup());
    } catch (TidemarkException _) {
      return 0; // The verification names damage, and follows a window that has changed.
    }
  }

  /** Returns the index of the last period that starts by {@code timestamp}, or 0 if none does. */
  private static int findPeriodIndex(List<HistoryPeriod> periods, long timestamp) {
    return (int) periods.stream().skip(1).filter(period -> period.fromTs() <= timestamp).count();
  }

  /**
   * The saved progress spans from the start of {@code verified} to the end of the current period.
   */
  private Consumer<VerificationProgress> createListener(
      Optional<VerificationProgressFile> file, List<VerifiedPeriod> verified) {
    Stopwatch sinceReport = Stopwatch.createUnstarted();
    return progress -> {
      if (!sinceReport.isRunning() || sinceReport.elapsed().compareTo(REPORT_INTERVAL) >= 0) {
        sinceReport.reset().start();
        long fromTs = verified.isEmpty() ? progress.fromTs() : verified.getFirst().fromTs();
        file.ifPresent(
            target ->
                target.saveProgress(
                    new VerificationProgress(
                        fromTs, progress.toTs(), progress.position(), progress.totals())));
        printProgress(describeProgress(progress));
      }
    };
  }

  private static String describeProgress(VerificationProgress progress) {
    VerificationPosition position = progress.position();
    long verifiedTs = Math.clamp(position.verifiedTs(), progress.fromTs(), progress.toTs());
    return "Verified %,d objects, %,d MB of records; reading the period from %s%s"
        .formatted(
            progress.totals().objectCount(),
            progress.totals().logicalBytes() / 1_000_000,
            Timestamps.toInstant(verifiedTs),
            position.currentStep().isEmpty()
                ? ""
                : "; at file %,d of the %s"
                    .formatted(position.fileCount(), position.currentStep()));
  }

  private String describeResult(VerifiedHistory result) {
    String periods =
        result.periods().stream().map(this::describePeriod).collect(Collectors.joining(".\n"));
    String condition = shard.equals(Shard.ALL) ? "" : ", if the other shards also succeed";
    return periods
        + condition
        + (isStructural
            ? ". Their data was not read."
            : ": verified %,d records in %,d objects."
                .formatted(result.totals().recordCount(), result.totals().objectCount()));
  }

  private String describePeriod(VerifiedPeriod period) {
    String times =
        "from %s to %s"
            .formatted(Timestamps.format(period.fromTs()), Timestamps.format(period.toTs()));
    return isStructural
        ? "Incarnation %s has every object that the times %s need"
            .formatted(period.incarnation(), times)
        : "Every time %s is restorable from incarnation %s%s"
            .formatted(
                times,
                period.incarnation(),
                rangeOptions.isSpecified() ? " in " + rangeOptions.getRanges() : "");
  }

  private static OptionalLong toOptionalLong(Optional<Long> timestamp) {
    return timestamp.map(OptionalLong::of).orElseGet(OptionalLong::empty);
  }
}
