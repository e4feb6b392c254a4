/** Committed versions of keys: their encoding, lookup and expiry. */
@NullMarked
package io.tidemark.engine.mvcc;

import org.jspecify.annotations.NullMarked;
