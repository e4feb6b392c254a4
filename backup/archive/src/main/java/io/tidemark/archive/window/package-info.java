/** The window object, through which maintenance publishes snapshots and compacted logs. */
@NullMarked
package io.tidemark.archive.window;

import org.jspecify.annotations.NullMarked;
