package io.tidemark.testkit.checker;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts the checks of each guarantee and keeps the first violations. Thread-safe. */
public final class Findings {
  private static final int MAX_VIOLATIONS_PER_GUARANTEE = 10;

  /** One failed check. */
  public record Violation(Guarantee guarantee, String description) {}

  private final Map<Guarantee, Long> checkCounts = new EnumMap<>(Guarantee.class);
  private final Map<Guarantee, Long> violationCounts = new EnumMap<>(Guarantee.class);
  private final List<Violation> violations = new ArrayList<>();

  /** Records a violation, described by {@code format}, unless {@code condition} holds. */
  @FormatMethod
  public synchronized void checkCondition(
      Guarantee guarantee, boolean condition, String format, @Nullable Object... arguments) {
    checkCounts.merge(guarantee, 1L, Long::sum);
    if (!condition
        && violationCounts.merge(guarantee, 1L, Long::sum) <= MAX_VIOLATIONS_PER_GUARANTEE) {
      violations.add(new Violation(guarantee, format.formatted(arguments)));
    }
  }

  public synchronized Map<Guarantee, Long> getCheckCounts() {
    return new EnumMap<>(checkCounts);
  }

  public synchronized List<Violation> getViolations() {
    return List.copyOf(violations);
  }
}
