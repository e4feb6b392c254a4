/** What the backup agent reads from the store. */
@NullMarked
package io.tidemark.node.feed;

import org.jspecify.annotations.NullMarked;
