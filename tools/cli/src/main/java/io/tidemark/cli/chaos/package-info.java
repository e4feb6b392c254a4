/** The fault injection command. */
@NullMarked
package io.tidemark.cli.chaos;

import org.jspecify.annotations.NullMarked;
