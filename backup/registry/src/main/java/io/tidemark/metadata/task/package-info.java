/** The registry of backup tasks, restore reservations and retained history. */
@NullMarked
package io.tidemark.metadata.task;

import org.jspecify.annotations.NullMarked;
