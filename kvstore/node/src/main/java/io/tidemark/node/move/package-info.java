/** Moves of regions between groups. */
@NullMarked
package io.tidemark.node.move;

import org.jspecify.annotations.NullMarked;
