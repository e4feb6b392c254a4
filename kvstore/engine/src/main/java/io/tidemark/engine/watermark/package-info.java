/** What a group can promise about the completeness of its changelog. */
@NullMarked
package io.tidemark.engine.watermark;

import org.jspecify.annotations.NullMarked;
