/** Open-loop load generators: payments and region churn. */
@NullMarked
package io.tidemark.testkit.workload;

import org.jspecify.annotations.NullMarked;
