/** Reads the oplogs and the snapshots of the source. */
@NullMarked
package io.tidemark.mongodb.capture;

import org.jspecify.annotations.NullMarked;
