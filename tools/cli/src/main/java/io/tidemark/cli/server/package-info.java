/** Commands that run one server process in the foreground. */
@NullMarked
package io.tidemark.cli.server;

import org.jspecify.annotations.NullMarked;
