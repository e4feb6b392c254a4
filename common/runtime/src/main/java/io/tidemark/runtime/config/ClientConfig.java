package io.tidemark.runtime.config;

import io.tidemark.runtime.text.InputChecks;
import java.time.Duration;

/**
 * The {@code [client]} section.
 *
 * @param operationTimeout how long a read, or one phase of a commit, is retried
 * @param attemptTimeout how long a node may answer nothing before another replica is tried
 * @param lockTtl how long the locks of a client that stops sending heartbeats stay valid
 * @param batchInterval the minimum time between two messages to one server. A larger value saves
 *     CPU time under load and adds latency; an idle client always sends immediately.
 * @param relayedCalls whether a process that cannot reach a server calls it through another one
 */
public record ClientConfig(
    Duration operationTimeout,
    Duration attemptTimeout,
    Duration lockTtl,
    Duration batchInterval,
    boolean relayedCalls) {
  public ClientConfig {
    InputChecks.checkPositive("operation_timeout", operationTimeout);
    InputChecks.checkPositive("attempt_timeout", attemptTimeout);
    InputChecks.checkPositive("lock_ttl", lockTtl);
  }
}
