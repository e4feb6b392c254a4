/**
 * The server side of task commands. They go through the registry and storage, so any coordinator
 * serves them.
 */
@NullMarked
package io.tidemark.coordinator.admin;

import org.jspecify.annotations.NullMarked;
