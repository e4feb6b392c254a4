/** Configuration, gRPC transport, TLS and metrics shared by every process. */
@NullMarked
package io.tidemark.runtime;

import org.jspecify.annotations.NullMarked;
