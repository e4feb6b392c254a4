/** Implements the interfaces of the backup on the bundled store. */
@NullMarked
package io.tidemark.backupadapter;

import org.jspecify.annotations.NullMarked;
