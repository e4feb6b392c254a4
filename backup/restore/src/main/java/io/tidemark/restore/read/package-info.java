/** Reads a backup within one process: its state at a time, and its changes. */
@NullMarked
package io.tidemark.restore.read;

import org.jspecify.annotations.NullMarked;
