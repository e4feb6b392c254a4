/** The cluster configuration file. */
@NullMarked
package io.tidemark.runtime.config;

import org.jspecify.annotations.NullMarked;
