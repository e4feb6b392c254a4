package io.tidemark.api.feed;

import io.tidemark.api.Key;

/**
 * States that the transaction {@code startTs} has committed. It belongs to the changelog record of
 * {@code key}, which is never an {@link OpenLock}, so a watermark for that key covers it too.
 */
public record Decision(Key key, long startTs, long commitTs) {}
