/** The record of who changed a task or truncated its backup. */
@NullMarked
package io.tidemark.archive.audit;

import org.jspecify.annotations.NullMarked;
