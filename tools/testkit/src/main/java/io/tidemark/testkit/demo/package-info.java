/** The end-to-end demonstration. */
@NullMarked
package io.tidemark.testkit.demo;

import org.jspecify.annotations.NullMarked;
