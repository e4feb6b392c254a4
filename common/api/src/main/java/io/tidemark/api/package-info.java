/** Keys, ranges, timestamps, wire messages and the interfaces between a store and its backup. */
@NullMarked
package io.tidemark.api;

import org.jspecify.annotations.NullMarked;
