package io.tidemark.api;

import com.google.common.base.CharMatcher;

/** Validates names that become components of file, object and ZooKeeper paths. */
public final class Names {
  private static final int MAX_LENGTH = 128;
  private static final CharMatcher FIRST_CHARACTER =
      CharMatcher.inRange('a', 'z')
          .or(CharMatcher.inRange('A', 'Z'))
          .or(CharMatcher.inRange('0', '9'));
  private static final CharMatcher CHARACTER =
      FIRST_CHARACTER.or(CharMatcher.anyOf("._-")).precomputed();

  private Names() {}

  /** Returns whether {@code name} is a safe path component. */
  public static boolean isValidName(String name) {
    return !name.isEmpty()
        && name.length() <= MAX_LENGTH
        && FIRST_CHARACTER.matches(name.charAt(0))
        && CHARACTER.matchesAllOf(name);
  }

  /** Throws {@link InvalidInputException} unless {@code name} is a safe path component. */
  public static void checkName(String parameter, String name) {
    if (!isValidName(name)) {
      throw new InvalidInputException(
          "%s must be 1 to 128 ASCII letters, digits, '.', '_' or '-' and start with a letter or digit: '%s'"
              .formatted(parameter, Key.ofUtf8(name)));
    }
  }
}
