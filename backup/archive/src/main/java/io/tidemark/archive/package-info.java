/** Object storage, stored formats and the checkpoint object. */
@NullMarked
package io.tidemark.archive;

import org.jspecify.annotations.NullMarked;
