/** A standby: ranges of a cluster that follow a backup until they are promoted. */
@NullMarked
package io.tidemark.restore.standby;

import org.jspecify.annotations.NullMarked;
