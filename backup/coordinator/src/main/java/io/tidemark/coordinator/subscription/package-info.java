/** The owner's report streams, and the coverage that they prove. */
@NullMarked
package io.tidemark.coordinator.subscription;

import org.jspecify.annotations.NullMarked;
