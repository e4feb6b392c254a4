package io.tidemark.cli.backup;

import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.restore.batch.LogicalPoint;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.runtime.text.JsonTimestamp;
import io.tidemark.storage.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code backup resolve}. */
@Command(
    name = "resolve",
    description =
        "Print the timestamp that a restore would use, and the source's version at that time, such as an etcd revision or a MongoDB cluster time.",
    footer = "  tidemark backup resolve --storage s3://backups/prod --task etcd --to -10m")
final class BackupResolveCommand extends BaseCommand {
  private record Result(@JsonTimestamp long resolvedTs, @Nullable Object sourceVersion) {}

  @Mixin private BackupOptions backupOptions;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "TS",
      converter = RecoveryTargetConverter.class,
      description = RecoveryTargetConverter.DESCRIPTION)
  private RecoveryTarget target;

  @Mixin private TemporaryDirectoryOption temporaryDirectory;

  @Override
  protected void execute() {
    try (ObjectStore store = backupOptions.openStore()) {
      Result result =
          RecoveryPoint.readTarget(
              store,
              backupOptions.selectLocation(store, target.findTimestamp()),
              target,
              KeyRanges.ALL,
              this::resolvePoint);
      printResult(
          result,
          "Timestamp: "
              + Timestamps.format(result.resolvedTs())
              + (result.sourceVersion() == null
                  ? ""
                  : "\nSource version: " + result.sourceVersion()));
    }
  }

  private Result resolvePoint(RecoveryPoint point) {
    Optional<LogicalPoint<?>> logical =
        LogicalPoint.findPoint(point, target, List.of(), temporaryDirectory.getResources());
    if (logical.isPresent()) {
      return new Result(
          logical.get().point().timestamp(), logical.get().state().getSourceVersion());
    }
    OptionalLong version =
        new BackupReader(point.backup(), temporaryDirectory.getResources())
            .findSourceVersion(point.timestamp());
    return new Result(point.timestamp(), version.isPresent() ? version.getAsLong() : null);
  }
}
