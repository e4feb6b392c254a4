package io.tidemark.runtime.config;

import java.time.Duration;

/**
 * The {@code [store]} section.
 *
 * @param historyWindow how far back reads and new tasks can start
 * @param electionTimeout the time without a leader's heartbeat after which a replica campaigns
 */
public record StoreConfig(Duration historyWindow, Duration electionTimeout) {
  public StoreConfig {
    ConfigChecks.checkPositive("history_window", historyWindow);
    ConfigChecks.checkPositive("election_timeout", electionTimeout);
  }
}
