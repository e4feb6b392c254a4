/** Object storage with conditional writes, on S3 or in a directory. */
@NullMarked
package io.tidemark.archive.storage;

import org.jspecify.annotations.NullMarked;
