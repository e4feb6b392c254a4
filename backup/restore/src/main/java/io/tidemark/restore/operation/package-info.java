/** What restores and rollbacks share: their request, and the protocol that ends them. */
@NullMarked
package io.tidemark.restore.operation;

import org.jspecify.annotations.NullMarked;
