/** What a store exposes to a restore. */
@NullMarked
package io.tidemark.api.restore;

import org.jspecify.annotations.NullMarked;
