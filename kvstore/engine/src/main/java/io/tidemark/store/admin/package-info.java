/** Commands that reshape a group: splits, merges and restores. */
@NullMarked
package io.tidemark.store.admin;

import org.jspecify.annotations.NullMarked;
