/** Commands that start and stop all processes of a cluster on this machine. */
@NullMarked
package io.tidemark.cli.cluster;

import org.jspecify.annotations.NullMarked;
