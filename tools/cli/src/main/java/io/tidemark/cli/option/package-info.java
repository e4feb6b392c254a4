/** Options and converters that several commands share. */
@NullMarked
package io.tidemark.cli.option;

import org.jspecify.annotations.NullMarked;
