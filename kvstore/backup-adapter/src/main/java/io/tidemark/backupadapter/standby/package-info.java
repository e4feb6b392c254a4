/** The store's side of a standby, and of the fence of a source that a standby has succeeded. */
@NullMarked
package io.tidemark.backupadapter.standby;

import org.jspecify.annotations.NullMarked;
