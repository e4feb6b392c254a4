/** Records what clients, operators and object storage observed during a run. */
@NullMarked
package io.tidemark.testkit.recording;

import org.jspecify.annotations.NullMarked;
