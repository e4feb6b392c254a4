/** Commands that create certificates for tests and trials. */
@NullMarked
package io.tidemark.cli.tls;

import org.jspecify.annotations.NullMarked;
