/** An S3 proxy that injects faults and observes writes. */
@NullMarked
package io.tidemark.testkit.storage;

import org.jspecify.annotations.NullMarked;
