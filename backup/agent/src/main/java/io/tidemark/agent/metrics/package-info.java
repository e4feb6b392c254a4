/** The agent's Prometheus metrics. */
@NullMarked
package io.tidemark.agent.metrics;

import org.jspecify.annotations.NullMarked;
