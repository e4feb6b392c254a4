package io.tidemark.simulation.environment;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Loses, duplicates, delays and so reorders messages. A message is the code that receives it. */
public record Network(Environment environment) {
  public static final int MAX_DELAY_MILLIS = 15_000;

  private static final int LATENCY_MILLIS = 60;
  private static final int TIMEOUT_MILLIS = 600;

  /** The server's side of a call. It may run any number of times, also after a timeout. */
  @FunctionalInterface
  public interface Handler<T> {
    void handleRequest(Consumer<T> replySender);
  }

  public void sendMessage(Runnable receiver) {
    if (environment.drawFault(Fault.MESSAGE_DUPLICATION)) {
      environment.scheduleWithin(MAX_DELAY_MILLIS, receiver);
    }
    if (!environment.drawFault(Fault.MESSAGE_LOSS)) {
      boolean isDelayed = environment.drawFault(Fault.MESSAGE_DELAY);
      environment.scheduleWithin(isDelayed ? MAX_DELAY_MILLIS : LATENCY_MILLIS, receiver);
    }
  }

  /** Passes the reply, or empty after a timeout, to {@code callback}, exactly once. */
  public <T> void sendRequest(Handler<T> handler, Consumer<Optional<T>> callback) {
    var isComplete = new AtomicBoolean();
    Consumer<Optional<T>> completer =
        reply -> {
          if (!isComplete.getAndSet(true)) {
            callback.accept(reply);
          }
        };
    sendMessage(
        () ->
            handler.handleRequest(
                reply -> sendMessage(() -> completer.accept(Optional.of(reply)))));
    environment.scheduleAfter(TIMEOUT_MILLIS, () -> completer.accept(Optional.empty()));
  }
}
