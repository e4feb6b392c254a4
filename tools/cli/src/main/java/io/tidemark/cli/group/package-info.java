/** Commands for replication groups. */
@NullMarked
package io.tidemark.cli.group;

import org.jspecify.annotations.NullMarked;
