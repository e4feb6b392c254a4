/** The service for region and group administration. */
@NullMarked
package io.tidemark.node.admin;

import org.jspecify.annotations.NullMarked;
