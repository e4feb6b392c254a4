/** Finds the backups in storage and reads their checkpoints, windows and manifests. */
@NullMarked
package io.tidemark.catalog;

import org.jspecify.annotations.NullMarked;
