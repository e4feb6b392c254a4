/** The ledger's data model, and the clients' record of every transaction they attempted. */
@NullMarked
package io.tidemark.testkit.history;

import org.jspecify.annotations.NullMarked;
