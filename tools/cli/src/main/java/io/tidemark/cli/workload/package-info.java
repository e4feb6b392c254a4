/** The {@code workload} commands, which generate load and check its results. */
@NullMarked
package io.tidemark.cli.workload;

import org.jspecify.annotations.NullMarked;
