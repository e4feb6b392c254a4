package io.tidemark.metadata;

import org.jspecify.annotations.Nullable;

/**
 * The document that every process checks when it connects.
 *
 * @param formatVersion the number of the active protocol version. Every release refuses a number
 *     that it does not support.
 * @param clusterId null until the first server connects
 */
record ClusterIdentity(int formatVersion, @Nullable String clusterId) {}
