package io.tidemark.metadata.election;

import java.time.Duration;

/** A standby's direct path to the leader, which does not pass through ZooKeeper. */
@FunctionalInterface
public interface LeaderProbe {
  /** Leaves the detection of a stopped leader to the expiry of its session. */
  LeaderProbe NONE = (_, _) -> true;

  /** Returns false if the process {@code name} has not answered for all of {@code timeout}. */
  boolean isRunning(String name, Duration timeout);
}
