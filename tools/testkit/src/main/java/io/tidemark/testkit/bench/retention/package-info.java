/** A simulation of weeks of maintenance on a backup whose data files have a size but no content. */
@NullMarked
package io.tidemark.testkit.bench.retention;

import org.jspecify.annotations.NullMarked;
