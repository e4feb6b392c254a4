/** A TCP proxy that partitions local processes without root privileges. */
@NullMarked
package io.tidemark.testkit.network;

import org.jspecify.annotations.NullMarked;
