/** What the coordinator and the commands ask the store that is backed up. */
@NullMarked
package io.tidemark.api.store;

import org.jspecify.annotations.NullMarked;
