/** The JUnit suites that every store passes. */
@NullMarked
package io.tidemark.feedcontract;

import org.jspecify.annotations.NullMarked;
