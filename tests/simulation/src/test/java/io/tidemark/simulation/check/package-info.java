/** The safety properties. They share no decision logic with the product. */
@NullMarked
package io.tidemark.simulation.check;

import org.jspecify.annotations.NullMarked;
