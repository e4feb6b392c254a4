/** Starts and stops the processes of a cluster. */
@NullMarked
package io.tidemark.launcher;

import org.jspecify.annotations.NullMarked;
