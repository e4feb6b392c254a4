package io.tidemark.cli.option;

import com.google.common.base.Utf8;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code --range} and {@code --prefix} options, with the {@code --encoding} of their keys. */
public final class RangeOptions extends EncodingOption {
  private static final String SEPARATOR = "..";

  @Spec(Spec.Target.MIXEE)
  private CommandSpec commandSpec;

  @Option(
      names = "--range",
      paramLabel = "START..END",
      description =
          "A half-open key range; an empty side is unbounded. Repeatable. Default: all keys.")
  private List<String> rangeArguments = new ArrayList<>();

  @Option(
      names = "--prefix",
      paramLabel = "KEY",
      description = "The range of all keys that start with KEY. Repeatable.")
  private List<String> prefixArguments = new ArrayList<>();

  /** Returns whether {@code --range} or {@code --prefix} was given. */
  public boolean isSpecified() {
    return !rangeArguments.isEmpty() || !prefixArguments.isEmpty();
  }

  /** Returns the union of the given ranges, or all keys if none was given. */
  public KeyRanges getRanges() {
    return getRangesWithKeys(List.of());
  }

  /** As {@link #getRanges}, for a command that also takes single keys as {@code --key}. */
  public KeyRanges getRangesWithKeys(List<String> keyArguments) {
    List<KeyRange> ranges =
        new ArrayList<>(parseOption("--range", rangeArguments, this::parseRange));
    ranges.addAll(
        parseOption(
            "--prefix", prefixArguments, text -> KeyRange.ofPrefix(getEncoding().parseKey(text))));
    ranges.addAll(parseOption("--key", keyArguments, this::parseSingleKey));
    return ranges.isEmpty() ? KeyRanges.ALL : new KeyRanges(ranges);
  }

  /** Returns the {@code --range} argument of {@code range}, whose bounds must be printable. */
  public String formatRange(KeyRange range) {
    return getEncoding().formatKey(range.startKey())
        + SEPARATOR
        + (range.endKey().isMaximum() ? "" : getEncoding().formatKey(range.endKey()));
  }

  /** Returns whether {@code key} can be a bound of a {@code --range} argument on one line. */
  public boolean isPrintableBound(Key key) {
    if (getEncoding() == Encoding.UTF8 && !Utf8.isWellFormed(key.getBytes())) {
      return false;
    }
    String text = getEncoding().formatKey(key);
    return key.size() <= Limits.MAX_KEY_BYTES
        && !("." + text + ".").contains(SEPARATOR)
        && text.chars().noneMatch(character -> character <= ' ' || character == '\ufffd');
  }

  private KeyRange parseSingleKey(String text) {
    return KeyRange.ofKey(getEncoding().parseKey(text));
  }

  private List<KeyRange> parseOption(
      String option, List<String> arguments, Function<String, KeyRange> parser) {
    try {
      return arguments.stream().map(parser).toList();
    } catch (InvalidInputException e) {
      throw new ParameterException(
          commandSpec.commandLine(),
          "Invalid value for option '%s': %s".formatted(option, e.getMessage()),
          e);
    }
  }

  private KeyRange parseRange(String text) {
    int separatorIndex = text.indexOf(SEPARATOR);
    if (separatorIndex < 0) {
      throw new InvalidInputException("expected START..END: '%s'".formatted(text));
    }
    if (separatorIndex != text.lastIndexOf(SEPARATOR)) {
      throw new InvalidInputException(
          "'%s' is ambiguous because '..' occurs more than once; use --encoding hex"
              .formatted(text));
    }
    if (text.equals(SEPARATOR)) {
      throw new InvalidInputException("'..' has no bound; omit the option to select all keys");
    }
    String start = text.substring(0, separatorIndex);
    String end = text.substring(separatorIndex + SEPARATOR.length());
    return new KeyRange(
        start.isEmpty() ? Key.MINIMUM : getEncoding().parseKey(start),
        end.isEmpty() ? Key.MAXIMUM : getEncoding().parseKey(end));
  }
}
