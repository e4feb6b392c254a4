/** The coverage map, the advancer state machine and the flush report codec. */
@NullMarked
package io.tidemark.coverage;

import org.jspecify.annotations.NullMarked;
