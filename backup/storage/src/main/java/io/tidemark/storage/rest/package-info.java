/** The part that the back ends with a plain HTTP interface share. */
@NullMarked
package io.tidemark.storage.rest;

import org.jspecify.annotations.NullMarked;
