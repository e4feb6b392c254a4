/** Ends the term of an elected server that makes no progress. */
@NullMarked
package io.tidemark.metadata.watchdog;

import org.jspecify.annotations.NullMarked;
