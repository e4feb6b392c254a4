/** Uploads immutable objects, with retries and hedging. */
@NullMarked
package io.tidemark.agent.upload;

import org.jspecify.annotations.NullMarked;
