/** Types that several modules of the bundled store share. */
@NullMarked
package io.tidemark.protocol;

import org.jspecify.annotations.NullMarked;
