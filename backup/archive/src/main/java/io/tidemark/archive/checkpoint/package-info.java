/** The published checkpoint: its contents, its legal transitions and its conditional writes. */
@NullMarked
package io.tidemark.archive.checkpoint;

import org.jspecify.annotations.NullMarked;
