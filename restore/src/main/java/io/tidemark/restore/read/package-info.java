/** Reads a backup within one process: its state at a time, its changes, and its verification. */
@NullMarked
package io.tidemark.restore.read;

import org.jspecify.annotations.NullMarked;
