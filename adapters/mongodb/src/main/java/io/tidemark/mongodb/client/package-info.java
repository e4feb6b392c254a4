/** Connections to MongoDB. */
@NullMarked
package io.tidemark.mongodb.client;

import org.jspecify.annotations.NullMarked;
