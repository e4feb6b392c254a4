/** The part of a restore that runs in each node of the target cluster. */
@NullMarked
package io.tidemark.restore.worker;

import org.jspecify.annotations.NullMarked;
