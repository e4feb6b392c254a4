/** Deadlines, retries, polling, periodic tasks and parallel calls. */
@NullMarked
package io.tidemark.runtime.concurrent;

import org.jspecify.annotations.NullMarked;
