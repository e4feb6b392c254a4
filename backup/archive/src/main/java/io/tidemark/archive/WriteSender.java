package io.tidemark.archive;

import io.tidemark.storage.WriteResult;
import java.util.function.Supplier;

/**
 * Sends a conditional write, possibly several times, and returns the result of any copy. All copies
 * have one condition, so at most one lands.
 */
@FunctionalInterface
public interface WriteSender {
  /** Sends each write once. */
  WriteSender DIRECT = Supplier::get;

  WriteResult sendWrite(Supplier<WriteResult> write);
}
