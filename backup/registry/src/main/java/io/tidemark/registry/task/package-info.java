/** The registry of backup tasks, restore reservations and retained history. */
@NullMarked
package io.tidemark.registry.task;

import org.jspecify.annotations.NullMarked;
