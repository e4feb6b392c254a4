/** What the parts of a coordinator share: the connections to the cluster and to backup storage. */
@NullMarked
package io.tidemark.coordinator.context;

import org.jspecify.annotations.NullMarked;
