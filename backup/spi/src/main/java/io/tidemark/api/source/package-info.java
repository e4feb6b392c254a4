/** The interfaces through which an adapter connects a store that does not embed the backup. */
@NullMarked
package io.tidemark.api.source;

import org.jspecify.annotations.NullMarked;
