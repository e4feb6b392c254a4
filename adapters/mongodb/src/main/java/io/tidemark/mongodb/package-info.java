/** The adapter for MongoDB: a sharded cluster or a replica set. */
@NullMarked
package io.tidemark.mongodb;

import org.jspecify.annotations.NullMarked;
