/** The storage back end for Azure Blob Storage. */
@NullMarked
package io.tidemark.storage.azure;

import org.jspecify.annotations.NullMarked;
