package io.tidemark.node.group;

import io.tidemark.api.UnavailableException;

/** The group does not hold a key that the command names. The command had no effect. */
public final class KeyNotHeldException extends UnavailableException {
  public KeyNotHeldException(String message) {
    super(message);
  }
}
