/** The key services that can wrap a keyset. */
@NullMarked
package io.tidemark.kms;

import org.jspecify.annotations.NullMarked;
