/** The storage back end for Google Cloud Storage. */
@NullMarked
package io.tidemark.storage.gcs;

import org.jspecify.annotations.NullMarked;
