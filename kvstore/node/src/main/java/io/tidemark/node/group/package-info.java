/** The replicas that a node hosts. */
@NullMarked
package io.tidemark.node.group;

import org.jspecify.annotations.NullMarked;
