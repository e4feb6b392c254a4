package io.tidemark.cli.backup;

import io.tidemark.cli.option.TimestampConverter;
import io.tidemark.restore.read.RecoveryTarget;
import picocli.CommandLine.ITypeConverter;

/** Converts the value of {@code --to}. */
public final class RecoveryTargetConverter implements ITypeConverter<RecoveryTarget> {
  static final String DESCRIPTION =
      "'latest' for the checkpoint, 'latest-provable' for a damaged or partly copied backup, or "
          + TimestampConverter.FORMATS
          + ". For MongoDB, also a cluster time, SECONDS,INCREMENT.";

  @Override
  public RecoveryTarget convert(String text) {
    return switch (text) {
      case "latest" -> new RecoveryTarget.Latest();
      case "latest-provable" -> new RecoveryTarget.LatestProvable();
      default ->
          new RecoveryTarget.At(
              new TimestampConverter().convert(text),
              /* isWallTime= */ TimestampConverter.isWallTime(text));
    };
  }
}
