/** The storage back end for {@code file://} URLs. */
@NullMarked
package io.tidemark.storage.file;

import org.jspecify.annotations.NullMarked;
