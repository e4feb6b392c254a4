/** Estimates the heap that tasks need on the owner, and decides which of them fit. */
@NullMarked
package io.tidemark.coordinator.heap;

import org.jspecify.annotations.NullMarked;
