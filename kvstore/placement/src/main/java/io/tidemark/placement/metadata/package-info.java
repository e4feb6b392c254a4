/** The znodes of the bundled store. */
@NullMarked
package io.tidemark.placement.metadata;

import org.jspecify.annotations.NullMarked;
