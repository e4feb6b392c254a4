/** A certificate authority for tests and trials. */
@NullMarked
package io.tidemark.launcher.tls;

import org.jspecify.annotations.NullMarked;
