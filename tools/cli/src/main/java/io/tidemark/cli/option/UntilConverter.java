package io.tidemark.cli.option;

import java.util.OptionalLong;
import picocli.CommandLine.ITypeConverter;

/** Converts {@code now} to empty, because only the cluster knows its current time. */
public final class UntilConverter implements ITypeConverter<OptionalLong> {
  @Override
  public OptionalLong convert(String text) {
    return text.equals("now")
        ? OptionalLong.empty()
        : OptionalLong.of(new TimestampConverter().convert(text));
  }
}
