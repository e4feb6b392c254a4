/** Checks of what a store passes to the agent. */
@NullMarked
package io.tidemark.agent.check;

import org.jspecify.annotations.NullMarked;
