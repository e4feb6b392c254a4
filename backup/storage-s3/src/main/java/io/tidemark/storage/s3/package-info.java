/** The storage back end for {@code s3://} URLs. */
@NullMarked
package io.tidemark.storage.s3;

import org.jspecify.annotations.NullMarked;
