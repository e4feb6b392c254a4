/** The manifest of a snapshot, whose list of files is split into pages by key. */
@NullMarked
package io.tidemark.archive.manifest;

import org.jspecify.annotations.NullMarked;
