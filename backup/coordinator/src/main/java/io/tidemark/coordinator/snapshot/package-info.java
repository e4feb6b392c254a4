/** The owner's side of a base snapshot. */
@NullMarked
package io.tidemark.coordinator.snapshot;

import org.jspecify.annotations.NullMarked;
