/** The writes to a published backup that restores and the compactor share. */
@NullMarked
package io.tidemark.catalog.window;

import org.jspecify.annotations.NullMarked;
