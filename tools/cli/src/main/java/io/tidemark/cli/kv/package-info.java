/** The {@code kv} commands, which read and write keys. */
@NullMarked
package io.tidemark.cli.kv;

import org.jspecify.annotations.NullMarked;
