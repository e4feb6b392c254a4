/**
 * Expected refusals. They are thrown before anything changes, and become the result of a command.
 */
@NullMarked
package io.tidemark.engine.error;

import org.jspecify.annotations.NullMarked;
