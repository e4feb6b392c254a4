/** Storage for runs whose backup exceeds one test server. It is not part of the package. */
@NullMarked
package io.tidemark.stripedstorage;

import org.jspecify.annotations.NullMarked;
