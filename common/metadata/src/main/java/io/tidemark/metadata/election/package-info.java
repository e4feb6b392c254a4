/** Leader elections with ordered epochs, and the state that only a leader may write. */
@NullMarked
package io.tidemark.metadata.election;

import org.jspecify.annotations.NullMarked;
