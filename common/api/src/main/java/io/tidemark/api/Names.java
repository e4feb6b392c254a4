package io.tidemark.api;

import java.util.regex.Pattern;

/** Validates names that become components of file, object and ZooKeeper paths. */
public final class Names {
  private static final Pattern SAFE_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

  private Names() {}

  /** Returns whether {@code name} is a safe path component. */
  public static boolean isValidName(String name) {
    return SAFE_NAME.matcher(name).matches();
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
