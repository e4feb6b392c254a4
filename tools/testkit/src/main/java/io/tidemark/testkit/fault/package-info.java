/** Faults that can be injected into a local multi-process cluster. */
@NullMarked
package io.tidemark.testkit.fault;

import org.jspecify.annotations.NullMarked;
