/** The {@code metadata} commands. */
@NullMarked
package io.tidemark.cli.metadata;

import org.jspecify.annotations.NullMarked;
