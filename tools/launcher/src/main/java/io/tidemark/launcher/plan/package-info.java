/** Decides which processes a machine runs, and with which ports and JVM options. Starts nothing. */
@NullMarked
package io.tidemark.launcher.plan;

import org.jspecify.annotations.NullMarked;
