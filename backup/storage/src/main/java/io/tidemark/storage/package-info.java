/** Object storage with conditional writes, and the interface that each back end implements. */
@NullMarked
package io.tidemark.storage;

import org.jspecify.annotations.NullMarked;
