/** The rule by which a leader that makes no progress is replaced. */
@NullMarked
package io.tidemark.runtime.leadership;

import org.jspecify.annotations.NullMarked;
