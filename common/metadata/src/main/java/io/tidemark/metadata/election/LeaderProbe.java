package io.tidemark.metadata.election;

import java.time.Duration;

/** A standby's direct path to the leader, which does not pass through ZooKeeper. */
@FunctionalInterface
public interface LeaderProbe {
  /** Leaves the detection of a stopped leader to the expiry of its session. */
  LeaderProbe NONE =
      new LeaderProbe() {
        @Override
        public boolean isRunning(String name, Duration timeout) {
          return true;
        }

        @Override
        public boolean permitsDeposal() {
          return false;
        }
      };

  /** Returns false if the process {@code name} has not answered for all of {@code timeout}. */
  boolean isRunning(String name, Duration timeout);

  /** Returns false while only the expiry of its session may end a leader's term. */
  default boolean permitsDeposal() {
    return true;
  }
}
