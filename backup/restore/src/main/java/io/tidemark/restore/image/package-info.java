/** The stored images of a snapshot, which a store ingests without decoding their records. */
@NullMarked
package io.tidemark.restore.image;

import org.jspecify.annotations.NullMarked;
