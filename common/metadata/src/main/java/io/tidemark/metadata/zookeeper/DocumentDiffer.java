package io.tidemark.metadata.zookeeper;

/** Describes a change of a large {@link Document} by a small value of the same type. */
public interface DocumentDiffer<T> {
  /** Returns a patch. The document ignores it unless it turns {@code base} into {@code next}. */
  T createPatch(T base, T next);

  T applyPatch(T base, T patch);
}
