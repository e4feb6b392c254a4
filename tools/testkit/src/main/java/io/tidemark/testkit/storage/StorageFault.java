package io.tidemark.testkit.storage;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/** What {@link StorageProxy} does to one request. */
public sealed interface StorageFault {
  /** Forwards the request after {@code duration}, even if the sender has timed out by then. */
  record Delay(Duration duration) implements StorageFault {}

  /** Forwards the request once {@code release} opens, even if the sender has timed out by then. */
  record Hold(CountDownLatch release) implements StorageFault {}

  /** Answers with an S3 error and does not forward the request. */
  record Reject(int status, String errorCode) implements StorageFault {
    public static final Reject SLOW_DOWN = new Reject(503, "SlowDown");
    public static final Reject CONFLICT = new Reject(409, "ConditionalRequestConflict");
  }

  /** Closes the connection and does not forward the request. */
  record LoseRequest() implements StorageFault {}

  /** Forwards the request, then closes the connection. */
  record LoseReply() implements StorageFault {}

  /** Closes the connection, then forwards the request after {@code delay}. */
  record ApplyLate(Duration delay) implements StorageFault {}

  /**
   * Forwards the request to another location, as a wrong endpoint does: the same key below {@link
   * #DIRECTORY}. Listings are empty there, and listeners do not hear of its writes.
   */
  record WrongLocation() implements StorageFault {
    public static final String DIRECTORY = "wrong-location/";
  }

  /** Limits a list request to {@code maxKeys} results. */
  record ShortPage(int maxKeys) implements StorageFault {}
}
