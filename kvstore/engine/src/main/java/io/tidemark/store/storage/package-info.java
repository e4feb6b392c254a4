/** The ordered tables under one replica, and their implementation on RocksDB. */
@NullMarked
package io.tidemark.store.storage;

import org.jspecify.annotations.NullMarked;
