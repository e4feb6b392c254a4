package io.tidemark.cli.backup;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.window.DamageReports;
import io.tidemark.archive.window.StoredVerification;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.BackupSummary;
import io.tidemark.catalog.DeletedBackupException;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.runtime.text.Durations;
import io.tidemark.runtime.text.JsonTimestamp;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code backup check}. */
@Command(
    name = "check",
    description =
        "A monitor that needs no cluster. Exit status 1 means that the stored checkpoint is too old or in the future, and 3 that the window is damaged or the compactor has found damage.",
    footer = "  tidemark backup check --storage s3://backups/prod --task payments --max-lag 30s")
final class BackupCheckCommand extends BaseCommand {
  private record Result(
      String incarnation,
      boolean healthy,
      @JsonTimestamp @Nullable Long checkpointTs,
      @Nullable Double lagSeconds,
      @JsonTimestamp @Nullable Long verifiedTs,
      @Nullable String damage) {}

  /** After a failover, placement's timestamps can be a few seconds ahead of a correct clock. */
  private static final Duration MAX_LEAD = Duration.ofSeconds(10);

  @Mixin private BackupOptions backupOptions;

  @Option(
      names = "--max-lag",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description =
          "The greatest acceptable age of the checkpoint, by this machine's clock. Default: ${DEFAULT-VALUE}.")
  private Duration maxLag;

  @Override
  protected void execute() {
    try (ObjectStore store = backupOptions.openStore()) {
      BackupLayout layout = backupOptions.createSelector(store).selectActive();
      var catalog = new BackupCatalog(store);
      BackupSummary summary = catalog.summarizeBackup(layout);
      Optional<String> damage =
          Optional.ofNullable(summary.damage())
              .or(new DamageReports(store, layout)::describeDamage)
              .or(
                  () ->
                      summary.checkpointTs() == null
                          ? Optional.empty()
                          : findAncestorDamage(store, layout));
      if (summary.deleted()) {
        throw new DeletedBackupException(layout);
      }
      checkBackup(
          layout,
          catalog.readCheckpoint(layout).findCheckpointTs(),
          new StoredVerification(store, layout).readVerifiedTs(),
          damage);
    }
  }

  /** Opens the checkpoint and the window of each ancestor that a restore would read. */
  private static Optional<String> findAncestorDamage(ObjectStore store, BackupLayout layout) {
    try {
      Backup backup = Backup.open(store, layout, Encryption.NONE);
      while (backup.dependsOnParent()) {
        backup = backup.openParent();
      }
      return Optional.empty();
    } catch (DamagedBackupException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private void checkBackup(
      BackupLayout layout,
      OptionalLong checkpointTs,
      Optional<Long> verifiedTs,
      Optional<String> damage) {
    String incarnation = layout.incarnation().value();
    if (checkpointTs.isEmpty()) {
      printResult(
          new Result(incarnation, false, null, null, null, damage.orElse(null)),
          "Checkpoint: none (incarnation %s)".formatted(incarnation));
      throw new TidemarkException(
          "task '%s' has not published a checkpoint".formatted(layout.task()));
    }
    Duration lag = Duration.between(Timestamps.toInstant(checkpointTs.getAsLong()), Instant.now());
    double lagSeconds = lag.toMillis() / 1e3;
    Optional<TidemarkException> failure =
        damage
            .<TidemarkException>map(DamagedBackupException::new)
            .or(() -> findLagFailure(lag, lagSeconds).map(TidemarkException::new));
    printResult(
        new Result(
            incarnation,
            failure.isEmpty(),
            checkpointTs.getAsLong(),
            lagSeconds,
            verifiedTs.orElse(null),
            damage.orElse(null)),
        "Checkpoint: %s, %.1f s old (incarnation %s)%nVerified: %s"
            .formatted(
                Timestamps.format(checkpointTs.getAsLong()),
                lagSeconds,
                incarnation,
                verifiedTs.map(Timestamps::format).orElse("nothing yet")));
    if (failure.isPresent()) {
      throw failure.get();
    }
  }

  private Optional<String> findLagFailure(Duration lag, double lagSeconds) {
    if (lag.compareTo(maxLag) > 0) {
      return Optional.of(
          "the checkpoint is %.1f s old; --max-lag is %s"
              .formatted(lagSeconds, Durations.formatDuration(maxLag)));
    }
    if (lag.negated().compareTo(MAX_LEAD) > 0) {
      return Optional.of(
          "the checkpoint is %.1f s in the future, so its age is unknown; check the clocks of the placement servers and of this machine"
              .formatted(-lagSeconds));
    }
    return Optional.empty();
  }
}
