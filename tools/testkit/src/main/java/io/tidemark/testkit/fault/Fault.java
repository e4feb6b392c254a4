package io.tidemark.testkit.fault;

import java.time.Duration;

/**
 * One planned fault.
 *
 * @param target the affected process; faults of the whole cluster or of storage ignore it
 * @param seed decides the remaining random choices
 */
public record Fault(FaultKind kind, String target, Duration duration, long seed) {
  @Override
  public String toString() {
    return "%s(%s, %ds)".formatted(kind, target, duration.toSeconds());
  }
}
