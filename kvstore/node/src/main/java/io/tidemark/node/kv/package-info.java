/** The key-value service for clients. */
@NullMarked
package io.tidemark.node.kv;

import org.jspecify.annotations.NullMarked;
