/** The {@code keyset} commands. */
@NullMarked
package io.tidemark.cli.keyset;

import org.jspecify.annotations.NullMarked;
