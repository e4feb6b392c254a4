/** Issues strictly increasing timestamps across placement failovers. */
@NullMarked
package io.tidemark.placement.timestamp;

import org.jspecify.annotations.NullMarked;
