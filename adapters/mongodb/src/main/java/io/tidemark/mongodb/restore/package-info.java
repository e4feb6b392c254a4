/** Interprets a backup at one time, and loads it into a target. */
@NullMarked
package io.tidemark.mongodb.restore;

import org.jspecify.annotations.NullMarked;
