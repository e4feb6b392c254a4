/** Presents a {@link io.tidemark.api.source.ChangeSource} to the agent and the coordinator. */
@NullMarked
package io.tidemark.sidecar;

import org.jspecify.annotations.NullMarked;
