/** The log of a group's committed writes, and the streams that read it. */
@NullMarked
package io.tidemark.engine.changelog;

import org.jspecify.annotations.NullMarked;
