/** The superclasses, output formats and exit statuses that commands share. */
@NullMarked
package io.tidemark.cli.command;

import org.jspecify.annotations.NullMarked;
