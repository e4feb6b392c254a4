/** Moves a region between groups: pre-copy, release, install and cleanup. */
@NullMarked
package io.tidemark.engine.move;

import org.jspecify.annotations.NullMarked;
