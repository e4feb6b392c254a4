package io.tidemark.storage;

import io.tidemark.api.InvalidInputException;
import java.util.Collection;

/** A view of storage that refuses every write. */
public interface ReadOnlyObjectStore extends ObjectStore {
  @Override
  default WriteResult createObject(String name, byte[] content) {
    throw createRefusal("create " + name);
  }

  @Override
  default WriteResult replaceObject(String name, byte[] content, String expectedEtag) {
    throw createRefusal("replace " + name);
  }

  @Override
  default void deleteObjects(Collection<String> names) {
    throw createRefusal("delete objects");
  }

  private InvalidInputException createRefusal(String operation) {
    return new InvalidInputException("cannot %s: %s is read-only".formatted(operation, this));
  }
}
