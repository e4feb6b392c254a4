package io.tidemark.api.source;

import com.google.protobuf.ByteString;

/**
 * Everything that one commit does to the value of one key, as a difference from its previous value.
 *
 * @param operator the name of the {@link MergeOperator} that applies {@code operand}
 */
public record MergeOperand(String operator, ByteString operand) {}
