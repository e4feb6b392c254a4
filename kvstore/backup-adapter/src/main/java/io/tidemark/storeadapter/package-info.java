/** Implements the interfaces of the backup on the bundled store. */
@NullMarked
package io.tidemark.storeadapter;

import org.jspecify.annotations.NullMarked;
