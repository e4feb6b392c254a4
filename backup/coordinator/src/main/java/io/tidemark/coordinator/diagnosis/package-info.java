/** Explains a stall from what the owner observes. No publish depends on anything here. */
@NullMarked
package io.tidemark.coordinator.diagnosis;

import org.jspecify.annotations.NullMarked;
