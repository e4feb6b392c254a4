/** Turns the changelogs of a node's led groups into uploaded segments and flush reports. */
@NullMarked
package io.tidemark.agent.flush;

import org.jspecify.annotations.NullMarked;
