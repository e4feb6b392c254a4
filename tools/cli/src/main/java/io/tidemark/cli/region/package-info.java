/** Commands that list, split, merge and move regions. */
@NullMarked
package io.tidemark.cli.region;

import org.jspecify.annotations.NullMarked;
