/** The demo, and the local servers and the workload that it shares with the tests. */
@NullMarked
package io.tidemark.mongodb.demo;

import org.jspecify.annotations.NullMarked;
