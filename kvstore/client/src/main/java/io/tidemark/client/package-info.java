/** The transactional Java client of the store. */
@NullMarked
package io.tidemark.client;

import org.jspecify.annotations.NullMarked;
