package io.tidemark.simulation.check;

import com.google.errorprone.annotations.FormatMethod;

/** Reports violated properties. */
public final class Violations {
  private Violations() {}

  @FormatMethod
  public static void checkProperty(boolean holds, String format, Object... arguments) {
    if (!holds) {
      throw new AssertionError(String.format(format, arguments));
    }
  }
}
