/** Background work that each replica does for itself, outside the replicated state. */
@NullMarked
package io.tidemark.store.maintenance;

import org.jspecify.annotations.NullMarked;
