/** The deterministic state machine of one replication group. */
@NullMarked
package io.tidemark.engine;

import org.jspecify.annotations.NullMarked;
