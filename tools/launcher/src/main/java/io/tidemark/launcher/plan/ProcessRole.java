package io.tidemark.launcher.plan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.CaseFormat;
import io.tidemark.api.InvalidInputException;
import java.util.Arrays;

/** The program that a process runs, in start order. Processes stop in the reverse order. */
public enum ProcessRole {
  OBJECT_STORE,
  METADATA,
  PLACEMENT,
  NODE,
  AGENT,
  COORDINATOR,
  COMPACTOR;

  @JsonCreator
  public static ProcessRole parseRole(String text) {
    return Arrays.stream(values())
        .filter(role -> role.toString().equals(text))
        .findFirst()
        .orElseThrow(
            () ->
                new InvalidInputException(
                    "unknown role '%s'; expected one of %s"
                        .formatted(text, Arrays.toString(values()))));
  }

  @JsonValue
  @Override
  public String toString() {
    return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, name());
  }
}
