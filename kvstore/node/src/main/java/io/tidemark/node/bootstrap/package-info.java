/** Creates the groups and regions of a new cluster. */
@NullMarked
package io.tidemark.node.bootstrap;

import org.jspecify.annotations.NullMarked;
