package io.tidemark.coordinator.subscription;

import io.tidemark.api.proto.AgentStatusMessage;
import org.jspecify.annotations.Nullable;

/**
 * What the owner last heard from one node. It serves diagnosis only.
 *
 * @param status the agent's latest status; empty while the subscription is down
 * @param subscriptionError why the subscription is down, or null if it is up
 */
public record NodeCondition(AgentStatusMessage status, @Nullable String subscriptionError) {
  public static NodeCondition ofStatus(AgentStatusMessage status) {
    return new NodeCondition(status, null);
  }

  public static NodeCondition ofError(String subscriptionError) {
    return new NodeCondition(AgentStatusMessage.getDefaultInstance(), subscriptionError);
  }
}
