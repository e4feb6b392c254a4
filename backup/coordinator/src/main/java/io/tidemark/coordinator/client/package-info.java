/** The Java API for managing backup tasks. */
@NullMarked
package io.tidemark.coordinator.client;

import org.jspecify.annotations.NullMarked;
