package io.tidemark.api.source;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import java.util.List;
import java.util.function.Consumer;

/**
 * A store that the restore command fills with a {@link LogicalState}. It calls the steps in the
 * order of their declaration, and repeats one after {@link UnavailableException} or a crash, so
 * each is idempotent. Thread-safe.
 */
public interface LogicalTarget<S extends LogicalState> extends ProgressStore, AutoCloseable {
  /**
   * Writes nothing.
   *
   * @return what the target will lack, for the operator
   * @throws InvalidInputException if the target cannot hold {@code state}
   */
  List<String> checkSupported(S state);

  /** Throws {@link InvalidInputException} if the target has any of the namespaces. */
  void checkEmpty(S state);

  /** Creates the empty namespaces, without anything that expires rows. */
  void createNamespaces(S state);

  /** Durably writes about 1 MiB of logical rows, or one large row. Up to 16 calls run at once. */
  void writeRows(S state, List<Row> logicalRows);

  /** Builds the indexes that expire no row. It runs concurrently with {@link #scanValues}. */
  void createIndexes(S state);

  /**
   * Throws {@code InvalidInputException} unless the target still has everything that {@link
   * #createNamespaces} has created. A restore calls it before it resumes after that step.
   */
  void checkCreated(S state);

  /** Passes the documents of {@code namespace} to {@code consumer}, in any order. */
  void scanValues(S state, Key namespace, Consumer<ByteString> consumer);

  /** Enables expiry and size limits, after the target has been found equal to the backup. */
  void enableExpiry(S state);

  @Override
  void close();
}
