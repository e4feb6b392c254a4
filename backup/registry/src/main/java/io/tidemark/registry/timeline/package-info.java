/** The timestamps of a source that has only versions, as the metadata servers keep them. */
@NullMarked
package io.tidemark.registry.timeline;

import org.jspecify.annotations.NullMarked;
