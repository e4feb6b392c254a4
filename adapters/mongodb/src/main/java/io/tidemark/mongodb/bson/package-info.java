/** BSON as bytes, so that field order, numeric types and repeated names are preserved. */
@NullMarked
package io.tidemark.mongodb.bson;

import org.jspecify.annotations.NullMarked;
