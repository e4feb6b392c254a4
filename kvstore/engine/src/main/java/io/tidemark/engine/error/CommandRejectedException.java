package io.tidemark.engine.error;

import com.google.errorprone.annotations.FormatMethod;
import io.tidemark.engine.proto.Rejection;

/** Refuses a command other than a key-value operation. */
public final class CommandRejectedException extends RuntimeException {
  private final Rejection.Reason reason;

  @FormatMethod
  public CommandRejectedException(Rejection.Reason reason, String format, Object... arguments) {
    super(String.format(format, arguments));
    this.reason = reason;
  }

  public Rejection toRejection() {
    return Rejection.newBuilder().setReason(reason).setMessage(getMessage()).build();
  }
}
