package io.tidemark.api.store;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.source.BatchTarget;
import io.tidemark.api.source.ChangeSource;

/**
 * Connects a store through its client API. The backup supplies the agent processes, the timestamps
 * and the cursors.
 *
 * <p>The methods that open a URL do not wait for the store. They throw {@link
 * InvalidInputException} if the URL is malformed. A URL appears in files and messages, so it must
 * not contain a secret.
 */
public interface SidecarAdapter extends StoreAdapter {
  ChangeSource openSource(String url);

  BatchTarget openTarget(String url);

  /** As {@link StoreAdapter#loadAdapter}, for a caller that has no cluster configuration. */
  static SidecarAdapter loadAdapter(String url) {
    if (StoreAdapter.loadAdapter(url) instanceof SidecarAdapter adapter) {
      return adapter;
    }
    throw new InvalidInputException(
        "the store '%s' embeds the agent; name it by its cluster configuration".formatted(url));
  }
}
