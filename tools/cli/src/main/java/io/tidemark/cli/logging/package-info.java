/** The format and the levels of the log, which goes to standard error. */
@NullMarked
package io.tidemark.cli.logging;

import org.jspecify.annotations.NullMarked;
