package io.tidemark.archive.checkpoint;

/**
 * One term of an elected coordinator.
 *
 * @param name the coordinator's process name
 * @param epoch the creation zxid of its election node, or the result of {@link #succeedOwner}
 */
public record Owner(String name, long epoch) {
  /**
   * Returns this term with an epoch above that of {@code storedOwner}. Zxids start again after the
   * metadata is rebuilt, so a higher stored epoch does not prove a later term.
   *
   * <p>The caller must have confirmed its term after it read {@code storedOwner}. A deposed owner
   * cannot, so it never overtakes its successor.
   */
  public Owner succeedOwner(Owner storedOwner) {
    return new Owner(name, Math.max(epoch, storedOwner.epoch() + 1));
  }
}
