/** Task status, and the metrics and the page that present it. */
@NullMarked
package io.tidemark.coordinator.status;

import org.jspecify.annotations.NullMarked;
