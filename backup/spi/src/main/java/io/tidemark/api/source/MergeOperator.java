package io.tidemark.api.source;

import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import java.util.List;
import java.util.ServiceLoader;

/**
 * Applies the differences that a store logs instead of complete values. A JAR file provides an
 * operator through {@code META-INF/services/io.tidemark.api.source.MergeOperator}.
 *
 * <p>Each stored merge record names its operator. The methods are thread-safe, do no I/O, and give
 * the same result in every release, so a new encoding of operands needs a new name.
 */
public interface MergeOperator {
  /** Returns 1 to 16 visible ASCII characters, such as {@code mystore/1}. */
  String getName();

  /**
   * Returns the value that {@code key} has after {@code operand} is applied to {@code value}.
   *
   * @throws InvalidInputException if the operand is malformed or does not apply to that value. The
   *     backup then counts as damaged. The message is stored in clear, so it has no key or value.
   */
  ByteString applyOperand(Key key, ByteString value, ByteString operand);

  /**
   * Returns whether the store may log {@code operand} for a key that no snapshot scan returns. If
   * the key has no value, it then stays absent. Otherwise the backup counts as damaged.
   */
  default boolean permitsMissingBase(Key key, ByteString operand) {
    return false;
  }

  /** Returns the operator on the class path that has {@code name}. */
  static MergeOperator loadOperator(String name) {
    List<MergeOperator> operators =
        ServiceLoader.load(MergeOperator.class).stream()
            .map(ServiceLoader.Provider::get)
            .filter(operator -> operator.getName().equals(name))
            .toList();
    if (operators.size() != 1) {
      throw new InvalidInputException(
          "the backup needs the merge operator '%s', and the class path has %d of that name; put exactly one JAR file of its adapter into lib/adapters or TIDEMARK_CLASS_PATH"
              .formatted(name, operators.size()));
    }
    return operators.getFirst();
  }
}
