/** The {@code standby} commands. */
@NullMarked
package io.tidemark.cli.standby;

import org.jspecify.annotations.NullMarked;
