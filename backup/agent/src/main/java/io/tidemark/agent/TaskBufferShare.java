package io.tidemark.agent;

import java.util.function.IntSupplier;

/**
 * Divides the node's buffers equally among its tasks. A task holds a fixed number of objects, so
 * their size bounds the heap of all tasks, and none waits for the memory of a stalled one.
 */
record TaskBufferShare(AgentEnvironment environment, IntSupplier taskCount) {
  /** A segment can exceed its size by one value. */
  private static final int MIN_RELAY_BYTES = 2 << 20;

  private static final int MAX_RELAY_BYTES = 64 << 20;

  /** Returns the approximate size at which a task seals its next segment or snapshot file. */
  int getObjectBytes() {
    return Math.clamp(getShareBytes(), 1, environment.maxObjectBytes());
  }

  /** Returns how many bytes of other nodes' segments a task may hold. */
  int getRelayBytes() {
    return Math.clamp(2 * getShareBytes(), MIN_RELAY_BYTES, MAX_RELAY_BYTES);
  }

  private long getShareBytes() {
    return environment.totalObjectBytes() / Math.max(1, taskCount.getAsInt());
  }
}
