/** Commands that reshape a group: splits, merges and restores. */
@NullMarked
package io.tidemark.engine.admin;

import org.jspecify.annotations.NullMarked;
