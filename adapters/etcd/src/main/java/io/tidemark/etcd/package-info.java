/** The adapter for etcd 3.4 and later. */
@NullMarked
package io.tidemark.etcd;

import org.jspecify.annotations.NullMarked;
