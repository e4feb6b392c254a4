/**
 * The commands that need only backup storage: {@code restore}, {@code export} and {@code backup}.
 */
@NullMarked
package io.tidemark.cli.backup;

import org.jspecify.annotations.NullMarked;
