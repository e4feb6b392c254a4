/** Periodic work: retention, the backlog limit and splits by size. */
@NullMarked
package io.tidemark.node.maintenance;

import org.jspecify.annotations.NullMarked;
