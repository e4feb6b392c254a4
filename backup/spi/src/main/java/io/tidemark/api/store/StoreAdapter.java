package io.tidemark.api.store;

import io.tidemark.api.InvalidInputException;
import java.util.List;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/**
 * Connects the backup to one kind of store. A JAR file provides an adapter through {@code
 * META-INF/services/io.tidemark.api.store.StoreAdapter}. An adapter implements {@link
 * SidecarAdapter}, {@link ShardedAdapter}, or {@code EmbeddedAdapter} of the artifact {@code
 * tidemark-registry}.
 */
public interface StoreAdapter {
  /** The scheme of the store of a cluster whose configuration has no {@code source}. */
  String DEFAULT_SCHEME = "tidemark";

  /** Returns the scheme of the URLs of this adapter's stores, such as {@code etcd}. */
  String getScheme();

  /**
   * Returns the adapter on the class path for the scheme of {@code url}, or for {@link
   * #DEFAULT_SCHEME} if it is null.
   */
  static StoreAdapter loadAdapter(@Nullable String url) {
    String text = url == null ? DEFAULT_SCHEME + "://" : url;
    List<StoreAdapter> adapters =
        ServiceLoader.load(StoreAdapter.class).stream().map(ServiceLoader.Provider::get).toList();
    return adapters.stream()
        .filter(adapter -> text.startsWith(adapter.getScheme() + "://"))
        .findFirst()
        .orElseThrow(
            () ->
                new InvalidInputException(
                    "no adapter serves the URL '%s'; those on the class path have the schemes %s"
                        .formatted(
                            text.replaceFirst("(?s)//.*@", "//").replaceFirst("(?s)\\?.*", ""),
                            adapters.stream().map(StoreAdapter::getScheme).toList())));
  }
}
