package io.tidemark.archive.checkpoint;

/**
 * One term of an elected coordinator.
 *
 * @param name the coordinator's process name
 * @param epoch the creation zxid of its election node, which is higher for every later term
 */
public record Owner(String name, long epoch) {}
