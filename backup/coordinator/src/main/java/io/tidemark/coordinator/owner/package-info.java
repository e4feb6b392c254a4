/** The work of the elected coordinator: claiming, publishing, lifecycle changes and retention. */
@NullMarked
package io.tidemark.coordinator.owner;

import org.jspecify.annotations.NullMarked;
