package io.tidemark.runtime.rpc;

import io.grpc.CallOptions;
import io.grpc.Channel;
import java.time.Duration;
import java.util.Optional;

/** The method that every server answers with its run, from the moment that its port is bound. */
public final class RunProbe {
  static final NumberMethod METHOD = new NumberMethod("tidemark.Process/GetRun");

  private RunProbe() {}

  /** Returns whether the recipient of {@code channel} answers in time as {@code run}. */
  public static boolean isRunning(Channel channel, long run, Duration timeout) {
    return METHOD
        .fetchNumber(channel, CallOptions.DEFAULT.withDeadlineAfter(timeout))
        .equals(Optional.of(run));
  }

  /** Returns whether the recipient answers in time. A refused connection is tried again. */
  public static boolean isAnswering(Channel channel, Duration timeout) {
    return METHOD
        .fetchNumber(channel, CallOptions.DEFAULT.withWaitForReady().withDeadlineAfter(timeout))
        .isPresent();
  }
}
