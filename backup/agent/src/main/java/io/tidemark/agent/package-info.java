/** Tails the change feed of a node, uploads segments and reports flushes. */
@NullMarked
package io.tidemark.agent;

import org.jspecify.annotations.NullMarked;
