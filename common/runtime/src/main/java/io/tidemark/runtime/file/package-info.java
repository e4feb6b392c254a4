/** Reads and durable writes of local files. */
@NullMarked
package io.tidemark.runtime.file;

import org.jspecify.annotations.NullMarked;
