/** The ordered tables under one replica, and their implementation on RocksDB. */
@NullMarked
package io.tidemark.engine.storage;

import org.jspecify.annotations.NullMarked;
