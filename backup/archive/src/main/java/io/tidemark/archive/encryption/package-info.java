/** Client-side encryption of backup objects with Tink keysets. */
@NullMarked
package io.tidemark.archive.encryption;

import org.jspecify.annotations.NullMarked;
