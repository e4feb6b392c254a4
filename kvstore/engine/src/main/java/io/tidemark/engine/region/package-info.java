/** Which keys a group holds, and whether it may serve them. */
@NullMarked
package io.tidemark.engine.region;

import org.jspecify.annotations.NullMarked;
