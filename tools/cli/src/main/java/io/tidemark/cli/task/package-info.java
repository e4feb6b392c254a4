/** The {@code task} commands. */
@NullMarked
package io.tidemark.cli.task;

import org.jspecify.annotations.NullMarked;
