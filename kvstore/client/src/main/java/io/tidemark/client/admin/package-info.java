/** Administration of regions and replication groups. */
@NullMarked
package io.tidemark.client.admin;

import org.jspecify.annotations.NullMarked;
