package io.tidemark.cli.option;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TaskName;
import io.tidemark.restore.verify.Shard;
import io.tidemark.runtime.text.Durations;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.TypeConversionException;

/** Conversions from argument text to Tidemark's value types. */
public final class Converters {
  private Converters() {}

  /** Lets options of all commands have these types without naming a converter. */
  public static void registerConverters(CommandLine commandLine) {
    commandLine
        .registerConverter(Duration.class, text -> convertArgument(text, Durations::parseDuration))
        .registerConverter(TaskName.class, text -> convertArgument(text, TaskName::new))
        .registerConverter(IncarnationId.class, text -> convertArgument(text, IncarnationId::new))
        .registerConverter(Shard.class, text -> convertArgument(text, Shard::parse))
        .registerConverter(GroupId.class, text -> convertArgument(text, Converters::parseGroupId));
  }

  /** Applies {@code parser} within a picocli converter, so that a rejection is a usage error. */
  public static <T> T convertArgument(String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (InvalidInputException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  private static GroupId parseGroupId(String text) {
    try {
      return new GroupId(Integer.parseInt(text));
    } catch (NumberFormatException e) {
      throw new InvalidInputException("group ID must be an integer: '" + text + "'", e);
    }
  }
}
