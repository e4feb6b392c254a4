/** Starts, finds and signals the operating-system processes of a cluster directory. */
@NullMarked
package io.tidemark.launcher.process;

import org.jspecify.annotations.NullMarked;
