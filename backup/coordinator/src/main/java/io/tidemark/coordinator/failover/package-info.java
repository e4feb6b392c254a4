/**
 * Prepares a standby to take over, and ends the term of an owner that a standby would outperform.
 */
@NullMarked
package io.tidemark.coordinator.failover;

import org.jspecify.annotations.NullMarked;
