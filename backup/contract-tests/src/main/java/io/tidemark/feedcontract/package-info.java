/** A JUnit suite that checks any store's {@link io.tidemark.api.feed.ChangeFeed}. */
@NullMarked
package io.tidemark.feedcontract;

import org.jspecify.annotations.NullMarked;
