package io.tidemark.api.store;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.source.BatchTarget;

/**
 * Connects a store through its client API. An adapter implements one of the two subinterfaces.
 *
 * <p>The methods that open a URL do not wait for the store. They throw {@link
 * InvalidInputException} if the URL is malformed. A URL appears in files and messages, so it must
 * not contain a secret.
 */
public sealed interface ClientAdapter extends StoreAdapter permits SidecarAdapter, ShardedAdapter {
  BatchTarget openTarget(String url);

  /** As {@link StoreAdapter#loadAdapter}, for a caller that has no cluster configuration. */
  static ClientAdapter loadAdapter(String url) {
    if (StoreAdapter.loadAdapter(url) instanceof ClientAdapter adapter) {
      return adapter;
    }
    throw new InvalidInputException(
        "the store '%s' embeds the agent; name it by its cluster configuration".formatted(url));
  }
}
