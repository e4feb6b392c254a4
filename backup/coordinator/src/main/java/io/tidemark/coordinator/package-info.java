/** Ownership, subscriptions, task lifecycle and checkpoint publishing. */
@NullMarked
package io.tidemark.coordinator;

import org.jspecify.annotations.NullMarked;
