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

  /** Returns this condition with an upload error, unless it has one or the node leads no group. */
  public NodeCondition withMissingObject(String objectName) {
    if (status.hasUploadError() || status.getStreamsCount() == 0) {
      return this;
    }
    String error =
        "the owner cannot find %s, which the node has uploaded; check that the storage URL leads to the same location on both machines"
            .formatted(objectName);
    return new NodeCondition(status.toBuilder().setUploadError(error).build(), subscriptionError);
  }

  public static NodeCondition ofError(String subscriptionError) {
    return new NodeCondition(AgentStatusMessage.getDefaultInstance(), subscriptionError);
  }
}
