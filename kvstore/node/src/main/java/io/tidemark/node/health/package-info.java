/** Moves leaderships off a node that is slow but still answers. Safety does not depend on it. */
@NullMarked
package io.tidemark.node.health;

import org.jspecify.annotations.NullMarked;
