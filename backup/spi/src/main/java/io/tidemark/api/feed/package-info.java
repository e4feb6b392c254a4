/** What a store exposes to its backup agent, and what the agent reports to the coordinator. */
@NullMarked
package io.tidemark.api.feed;

import org.jspecify.annotations.NullMarked;
