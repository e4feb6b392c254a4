/** Which encryption keys an incarnation permits, and which its objects use. */
@NullMarked
package io.tidemark.archive.keys;

import org.jspecify.annotations.NullMarked;
