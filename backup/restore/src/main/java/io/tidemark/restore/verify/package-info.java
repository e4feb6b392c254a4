/** Verifies that the times of a backup are restorable, without restoring them. */
@NullMarked
package io.tidemark.restore.verify;

import org.jspecify.annotations.NullMarked;
