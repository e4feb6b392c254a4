package io.tidemark.cli.option;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Timestamps;
import io.tidemark.runtime.text.Durations;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;
import picocli.CommandLine.ITypeConverter;

/** Converts a decimal timestamp, an RFC 3339 time or a relative time such as {@code -5m}. */
public final class TimestampConverter implements ITypeConverter<Long> {
  /** The accepted forms, for the description of an option. */
  public static final String FORMATS =
      "a decimal timestamp, an RFC 3339 time such as 2027-01-08T02:00:00Z, or a relative time such as -5m";

  /** A Unix time in any unit, or a date without separators, lies outside these two timestamps. */
  private static final long MIN_DECIMAL_TS =
      Timestamps.fromInstant(Instant.parse("2000-01-01T00:00:00Z"));

  private static final long MAX_DECIMAL_TS =
      Timestamps.fromInstant(Instant.parse("2150-01-01T00:00:00Z"));

  @Override
  public Long convert(String text) {
    return Converters.convertArgument(text, TimestampConverter::parseTimestamp);
  }

  public static boolean isDecimal(String text) {
    return text.matches("[0-9]+");
  }

  /** Parses {@code text}. A relative time is measured from this machine's clock. */
  public static long parseTimestamp(String text) {
    return parseTimestamp(text, Instant.now());
  }

  static long parseTimestamp(String text, Instant now) {
    try {
      if (isDecimal(text)) {
        return parseDecimal(text);
      }
      if (isClusterTime(text)) {
        return parseClusterTime(text);
      }
      Instant time =
          text.startsWith("-")
              ? now.minus(Durations.parseDuration(text.substring(1)))
              : parseTime(text);
      if (time.isBefore(Instant.EPOCH)) {
        throw new InvalidInputException("time '%s' is before %s".formatted(text, Instant.EPOCH));
      }
      return Timestamps.fromInstant(time);
    } catch (DateTimeException | NumberFormatException | ArithmeticException e) {
      throw new InvalidInputException("'%s' is not %s".formatted(text, FORMATS), e);
    }
  }

  /** Returns whether {@code text} is a time of a clock, and not a timestamp in any notation. */
  public static boolean isWallTime(String text) {
    return !isDecimal(text) && !isClusterTime(text);
  }

  private static boolean isClusterTime(String text) {
    return text.matches("[0-9]+,[0-9]+");
  }

  /**
   * Parses MongoDB's {@code SECONDS,INCREMENT}. The increment counts from the start of the second.
   */
  private static long parseClusterTime(String text) {
    String[] fields = text.split(",");
    long increment = Long.parseLong(fields[1]);
    if (increment >= Timestamps.fromMillis(1000)) {
      throw new InvalidInputException(
          "cluster time '%s' must have an increment below %d"
              .formatted(text, Timestamps.fromMillis(1000)));
    }
    return Timestamps.fromInstant(Instant.ofEpochSecond(Long.parseLong(fields[0]))) + increment;
  }

  /** Accepts 0, which is the earliest time in every unit. */
  private static long parseDecimal(String text) {
    long timestamp = Long.parseLong(text);
    if (timestamp != 0 && (timestamp < MIN_DECIMAL_TS || timestamp > MAX_DECIMAL_TS)) {
      throw new InvalidInputException(
          "'%s' looks like a Unix time or a date, but as a timestamp it means %s; pass a timestamp that Tidemark printed, or an RFC 3339 time such as 2027-01-08T02:00:00Z"
              .formatted(text, Timestamps.toInstant(timestamp)));
    }
    return timestamp;
  }

  private static Instant parseTime(String text) {
    TemporalAccessor time =
        DateTimeFormatter.ISO_DATE_TIME.parse(text.toUpperCase(Locale.ROOT).replaceFirst(" ", "T"));
    if (!time.isSupported(ChronoField.OFFSET_SECONDS)) {
      throw new InvalidInputException(
          "time '%s' is ambiguous because it has no UTC offset; append Z or an offset such as +02:00"
              .formatted(text));
    }
    return Instant.from(time);
  }
}
