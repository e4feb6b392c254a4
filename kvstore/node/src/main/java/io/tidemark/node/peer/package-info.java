/** Calls from one node to another. */
@NullMarked
package io.tidemark.node.peer;

import org.jspecify.annotations.NullMarked;
