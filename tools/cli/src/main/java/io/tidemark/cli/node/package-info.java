/** The {@code node} commands. */
@NullMarked
package io.tidemark.cli.node;

import org.jspecify.annotations.NullMarked;
