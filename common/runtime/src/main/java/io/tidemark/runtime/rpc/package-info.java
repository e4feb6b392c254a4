/** The gRPC transport: one server and one channel pool per process. */
@NullMarked
package io.tidemark.runtime.rpc;

import org.jspecify.annotations.NullMarked;
