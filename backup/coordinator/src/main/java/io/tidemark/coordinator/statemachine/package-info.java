/** The decisions of a task's owner. Nothing here has threads, a clock or I/O. */
@NullMarked
package io.tidemark.coordinator.statemachine;

import org.jspecify.annotations.NullMarked;
