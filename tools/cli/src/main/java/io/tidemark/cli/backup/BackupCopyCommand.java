package io.tidemark.cli.backup;

import com.google.common.base.Suppliers;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.Usage;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.compactor.BackupCopier;
import io.tidemark.compactor.LockExtender;
import io.tidemark.restore.verify.Shard;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.text.InputChecks;
import io.tidemark.runtime.text.JsonTimestamp;
import io.tidemark.storage.ConditionalWriteProbe;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.StorageAccessException;
import io.tidemark.storage.StorageUrl;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code backup copy}. */
@Command(
    name = "copy",
    description = {
      "Keep a second copy that is restorable to its own checkpoint at every moment. Running it again resumes.",
      "It never mirrors a deletion, an overwrite or a lower checkpoint."
    },
    footer = {
      "  tidemark backup copy --storage s3://backups/prod --task payments \\",
      "      --destination s3://vault/prod --destination-profile vault --follow"
    })
final class BackupCopyCommand extends BaseCommand {
  private record Result(
      String task,
      String incarnation,
      @JsonTimestamp long earliestTs,
      @JsonTimestamp long checkpointTs,
      long copiedObjectCount,
      long copiedBytes) {}

  /** A round that loses a conditional write starts again, and skips what it has copied. */
  private static final RetryPolicy RETRY_POLICY =
      RetryPolicy.ofFixedDelay(Duration.ZERO).withMaxAttempts(3);

  @Mixin private BackupOptions backupOptions;

  @Option(
      names = "--destination",
      required = true,
      paramLabel = "URL",
      description =
          "The storage of the copy: s3://BUCKET/PREFIX, azure://CONTAINER/PREFIX, gs://BUCKET/PREFIX or file:///DIRECTORY.")
  private String destinationUrl;

  @Option(
      names = "--destination-profile",
      paramLabel = "NAME",
      description =
          "The AWS profile with the destination's credentials, region and endpoint_url. Default: the source's settings.")
  private Optional<String> destinationProfile = Optional.empty();

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description =
          "Set how much history the copy keeps. Default: the task's retention at the first copy.")
  private Optional<Duration> retention = Optional.empty();

  @Option(
      names = "--follow",
      description =
          "Keep copying, through outages and damage, until stopped. With --json, print JSON Lines.")
  private boolean isFollowing;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      defaultValue = "10s",
      description = "With --follow, the pause between rounds. Default: ${DEFAULT-VALUE}.")
  private Duration interval;

  @Option(
      names = "--http-listen",
      paramLabel = "HOST:PORT",
      description = "With --follow, serve /metrics and /healthz there, without TLS.")
  private Optional<String> httpListenAddress = Optional.empty();

  @Option(
      names = "--shard",
      paramLabel = "NUMBER/COUNT",
      description =
          "Copy only this share of the large files. Run each NUMBER from 1 to COUNT on separate machines, and then the command without --shard, which completes the copy.")
  private Optional<Shard> shard = Optional.empty();

  @Mixin private MaintenanceOptions maintenanceOptions;

  private final Supplier<LockExtender> lockExtender =
      Suppliers.memoize(() -> new LockExtender(destinationProfile));
  private volatile boolean hasDeleteAccess;

  @Override
  protected void execute() throws InterruptedException {
    StorageUrl.checkNewUrl(destinationUrl);
    InputChecks.checkPositive("--interval", interval);
    retention.ifPresent(value -> InputChecks.checkPositive("--retention", value));
    if (httpListenAddress.isPresent() && !isFollowing) {
      throw new InvalidInputException("--http-listen requires --follow");
    }
    if (shard.isPresent() && (isFollowing || retention.isPresent())) {
      throw createUsageError(
          "--shard excludes --follow and --retention; pass them to the command that completes the copy");
    }
    Backup source;
    try (ObjectStore store = backupOptions.openStore()) {
      source = backupOptions.openBackup(store);
    }
    if (isFollowing) {
      // A wrong destination ends the command now, and later only fails a round.
      openDestination().close();
      followSource(source.layout(), source.encryption());
    } else if (shard.isPresent()) {
      copyShard(source.layout(), source.encryption(), shard.get());
    } else {
      BackupCopier.Result round =
          runRound(source.layout(), source.encryption(), /* expectsCopy= */ false);
      maintainCopy(source.layout(), source.encryption());
      printResult(createResult(round), describeRound(round));
    }
  }

  private void copyShard(BackupLayout layout, Encryption encryption, Shard share) {
    record ShardResult(
        String task, String incarnation, String shard, long copiedObjectCount, long copiedBytes) {}
    var estimate = new ProgressEstimate("Copied", this::printProgress);
    Usage copied =
        runCopier(
            layout,
            /* expectsCopy= */ false,
            (copier, store) ->
                copier.copyShard(store, layout, encryption, share, estimate::reportFraction));
    printResult(
        new ShardResult(
            layout.task().value(),
            layout.incarnation().value(),
            share.toString(),
            copied.objectCount(),
            copied.storedBytes()),
        "Copied %,d objects (%,d bytes) of shard %s. To complete the copy, run the command without --shard."
            .formatted(copied.objectCount(), copied.storedBytes(), share));
  }

  private ObjectStore openDestination() {
    return destinationProfile
        .map(profile -> ObjectStores.openWithProfile(destinationUrl, profile))
        .orElseGet(() -> ObjectStores.open(destinationUrl));
  }

  /** Maintenance has its own thread, because it reads a whole snapshot before some deletions. */
  private void followSource(BackupLayout layout, Encryption encryption)
      throws InterruptedException {
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    Future<?> maintenance = executor.submit(() -> {});
    boolean hasCopied = false;
    Optional<CopyMetrics> metrics =
        httpListenAddress.map(address -> new CopyMetrics(layout.task(), address));
    try {
      while (true) {
        try {
          BackupCopier.Result round = runRound(layout, encryption, hasCopied);
          hasCopied = true;
          metrics.ifPresent(gauges -> gauges.recordRound(round.copy()));
          if (isJson()) {
            printJsonLine(createResult(round));
            getOut().flush();
          } else {
            printProgress(describeRound(round));
          }
          if (maintenance.isDone()) {
            Future<?> finished = maintenance;
            maintenance = executor.submit(() -> maintainCopy(layout, encryption));
            Futures.awaitResult(finished);
          }
        } catch (InvalidInputException e) {
          throw e;
        } catch (TidemarkException e) {
          printProgress("The round failed and will be repeated: " + e.getMessage());
        }
        Thread.sleep(interval);
      }
    } finally {
      executor.shutdownNow();
      metrics.ifPresent(CopyMetrics::close);
    }
  }

  private BackupCopier.Result runRound(
      BackupLayout layout, Encryption encryption, boolean expectsCopy) {
    var estimate = new ProgressEstimate("Copied", this::printProgress);
    return runCopier(
        layout,
        expectsCopy,
        (copier, store) -> copier.copyBackup(store, layout, encryption, estimate::reportFraction));
  }

  /** Opens both stores anew, because the handle of a directory does not survive a remount. */
  private <T> T runCopier(
      BackupLayout layout, boolean expectsCopy, BiFunction<BackupCopier, ObjectStore, T> copy) {
    try (ObjectStore store = backupOptions.openStore();
        ObjectStore destination = openDestination()) {
      if (!destination.containsObject(layout.getCopyMarkerName())) {
        if (expectsCopy) {
          // A new copy in an empty mount point would be on the wrong disk.
          throw new UnavailableException(
              "destination %s no longer has %s; check its mount, or restart the command to copy anew"
                  .formatted(destinationUrl, layout.getCopyMarkerName()));
        }
        checkDestination(destination, layout);
      }
      BackupCopier copier = maintenanceOptions.createCopier(destination, retention);
      return RETRY_POLICY.callWithRetries(() -> copy.apply(copier, store));
    }
  }

  private void checkDestination(ObjectStore destination, BackupLayout layout) {
    try {
      ConditionalWriteProbe.checkStorage(destination, layout.getRootDirectory());
    } catch (InvalidInputException e) {
      throw new InvalidInputException(
          "cannot use destination %s: %s".formatted(destinationUrl, e.getMessage()), e);
    }
  }

  /** Credentials that may not delete still keep a complete copy. */
  private void maintainCopy(BackupLayout layout, Encryption encryption) {
    try (ObjectStore destination = openDestination()) {
      lockExtender.get().extendLocks(destination, destinationUrl, layout.task());
    } catch (StorageAccessException | UnavailableException e) {
      printProgress("The locks of the copy's objects were not extended: " + e.getMessage());
    }
    try (ObjectStore destination = openDestination()) {
      BackupCopier copier = maintenanceOptions.createCopier(destination, retention);
      if (hasDeleteAccess) {
        copier.repeatMaintenance(layout, encryption);
      } else {
        copier.maintainCopy(layout, encryption);
        hasDeleteAccess = true;
      }
    } catch (StorageAccessException | UnavailableException e) {
      hasDeleteAccess = false;
      printProgress(
          "The copy's replaced or expired objects, if any, were not deleted: " + e.getMessage());
    }
  }

  private static Result createResult(BackupCopier.Result round) {
    Backup copy = round.copy();
    return new Result(
        copy.layout().task().value(),
        copy.layout().incarnation().value(),
        copy.getEarliestTs(),
        copy.getCheckpointTs(),
        round.copied().objectCount(),
        round.copied().storedBytes());
  }

  private static String describeRound(BackupCopier.Result round) {
    return "Copied %,d objects (%,d bytes). The copy is restorable from %s to %s."
        .formatted(
            round.copied().objectCount(),
            round.copied().storedBytes(),
            Timestamps.format(round.copy().getEarliestTs()),
            Timestamps.format(round.copy().getCheckpointTs()));
  }
}
