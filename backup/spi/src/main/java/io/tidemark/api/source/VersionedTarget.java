package io.tidemark.api.source;

import io.tidemark.api.InvalidInputException;

/**
 * A target whose clients remember versions of the source, for example to resume a watch. If the
 * whole target is empty, a restore first raises its version above the source's and discards its
 * history, so that such a client gets an error and not the events of another history.
 */
public interface VersionedTarget extends BatchTarget {
  /** Returns the current version. */
  long readVersion();

  /** Returns whether the whole store is known to have no key, other than the progress record. */
  boolean isEmpty();

  /**
   * Writes nothing.
   *
   * @throws InvalidInputException with the ways to go on, if {@link #raiseVersion} would take too
   *     long to reach {@code minVersion}
   */
  void checkReachable(long minVersion);

  /**
   * Raises the version by a bounded step toward {@code minVersion}, and discards all earlier
   * history. It needs the progress record that this object last stored.
   *
   * @return the version before which the history is discarded
   * @throws InvalidInputException if the store is not empty. It then discards nothing.
   */
  long raiseVersion(long minVersion);

  /** Returns a sentence that says which clients to restart if the version was not raised. */
  String getRestartAdvice();
}
