/** Background work that each replica does for itself, outside the replicated state. */
@NullMarked
package io.tidemark.engine.maintenance;

import org.jspecify.annotations.NullMarked;
