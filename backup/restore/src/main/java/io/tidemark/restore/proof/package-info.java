/**
 * Proves from segment footers alone, without trusting the checkpoint, how far a log is complete.
 */
@NullMarked
package io.tidemark.restore.proof;

import org.jspecify.annotations.NullMarked;
