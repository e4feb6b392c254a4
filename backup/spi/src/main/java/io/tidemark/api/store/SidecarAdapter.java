package io.tidemark.api.store;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.source.ChangeSource;

/**
 * Connects a store with one order of commits. The backup supplies the agents and the timestamps.
 */
public non-sealed interface SidecarAdapter extends ClientAdapter {
  ChangeSource openSource(String url);

  /** As {@link ClientAdapter#loadAdapter}, for a caller that needs this kind of adapter. */
  static SidecarAdapter loadAdapter(String url) {
    if (ClientAdapter.loadAdapter(url) instanceof SidecarAdapter adapter) {
      return adapter;
    }
    throw new InvalidInputException(
        "the store '%s' has a ShardedAdapter; expected a SidecarAdapter".formatted(url));
  }
}
