package io.tidemark.api.source;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import java.util.List;
import java.util.Optional;

/**
 * What the store's clients saw at one time, in some namespaces. A <i>logical row</i> has the name
 * of its namespace as its key, in UTF-8, and a document as its value. Thread-safe.
 */
public interface LogicalState {
  /** Returns the keys that can hold a selected document. */
  KeyRanges getRanges();

  /** Returns the logical row of a stored one, or empty if no client saw it. */
  Optional<Row> toLogicalRow(Row storedRow);

  /** Returns the key of the logical rows of each selected namespace, also of an empty one. */
  List<Key> listNamespaces();

  /** Returns a logical row as one line of JSON. */
  String formatRow(Row logicalRow);

  /** Returns the state's time as the store's own tools write it. */
  String getSourceVersion();
}
