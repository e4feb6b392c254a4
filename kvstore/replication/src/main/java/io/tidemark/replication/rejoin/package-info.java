/** Keeps a replica whose disk may be empty or old from breaking the promises that it forgot. */
@NullMarked
package io.tidemark.replication.rejoin;

import org.jspecify.annotations.NullMarked;
