/** The {@code bench} commands and {@code demo}, which run disposable clusters. */
@NullMarked
package io.tidemark.cli.bench;

import org.jspecify.annotations.NullMarked;
