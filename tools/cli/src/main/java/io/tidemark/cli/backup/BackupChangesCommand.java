package io.tidemark.cli.backup;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.Encoding;
import io.tidemark.cli.option.RangeOptions;
import io.tidemark.cli.option.TimestampConverter;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.runtime.text.JsonTimestamp;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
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
      "      --from -10m --to latest --prefix account/42"
    })
final class BackupChangesCommand extends BaseCommand {
  private record Write(
      @JsonTimestamp long commitTs, String commitTime, String key, @Nullable String value) {}

  @Mixin private BackupOptions backupOptions;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "TS",
      converter = TimestampConverter.class,
      description = "Print the writes after this time: " + TimestampConverter.FORMATS + ".")
  private long fromTs;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "TS",
      converter = RecoveryTargetConverter.class,
      description = "Print the writes up to and including this time, or 'latest'.")
  private RecoveryTarget target;

  @Mixin private RangeOptions rangeOptions;
  @Mixin private TemporaryDirectoryOption temporaryDirectory;

  @Override
  protected void execute() {
    KeyRanges ranges = rangeOptions.getRanges();
    try (ObjectStore store = backupOptions.openStore()) {
      RecoveryPoint.readTarget(
          store,
          backupOptions.selectLocation(store, OptionalLong.of(fromTs), target.findTimestamp()),
          target,
          ranges,
          point -> {
            exportChanges(point);
            return point;
          });
    }
  }

  private void exportChanges(RecoveryPoint point) {
    printProgress(
        "Listing the writes of incarnation %s up to %s"
            .formatted(
                point.backup().layout().incarnation(), Timestamps.format(point.timestamp())));
    new BackupReader(point.backup(), temporaryDirectory.getResources())
        .exportChanges(fromTs, point.timestamp(), point.ranges(), this::printChange);
  }

  private void printChange(Change change) {
    Encoding encoding = rangeOptions.getEncoding();
    ByteString value = change.value();
    printJsonLine(
        new Write(
            change.commitTs(),
            Timestamps.toInstant(change.commitTs()).toString(),
            encoding.formatKey(change.key()),
            value == null ? null : encoding.formatBytes(value.toByteArray())));
  }
}
