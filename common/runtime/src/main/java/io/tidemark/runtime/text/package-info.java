/** Parsing, validation and formatting of text that users write or read. */
@NullMarked
package io.tidemark.runtime.text;

import org.jspecify.annotations.NullMarked;
