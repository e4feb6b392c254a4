/** Runs a standby beside a source, for the demo and for fault runs. */
@NullMarked
package io.tidemark.testkit.standby;

import org.jspecify.annotations.NullMarked;
