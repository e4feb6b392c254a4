/** The keys, values and merge operands of a backup of MongoDB. */
@NullMarked
package io.tidemark.mongodb.record;

import org.jspecify.annotations.NullMarked;
