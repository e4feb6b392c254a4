/** Keeps the history that tasks need, and fails a task whose backlog endangers a node. */
@NullMarked
package io.tidemark.backupadapter.retention;

import org.jspecify.annotations.NullMarked;
