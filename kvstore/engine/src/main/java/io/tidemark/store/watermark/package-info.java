/** What a group can promise about the completeness of its changelog. */
@NullMarked
package io.tidemark.store.watermark;

import org.jspecify.annotations.NullMarked;
