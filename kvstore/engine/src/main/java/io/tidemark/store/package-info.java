/** The deterministic state machine of one replication group. */
@NullMarked
package io.tidemark.store;

import org.jspecify.annotations.NullMarked;
