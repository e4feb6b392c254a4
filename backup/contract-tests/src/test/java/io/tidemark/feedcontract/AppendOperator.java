package io.tidemark.feedcontract;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.source.MergeOperator;

/** Appends its operand, so a lost, repeated or reordered merge record changes the value. */
public final class AppendOperator implements MergeOperator {
  static final String NAME = "append/1";

  /** The operand of a write to a key without a value, which has no effect. */
  static final ByteString ORPHAN_OPERAND = ByteString.copyFromUtf8("?");

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public ByteString applyOperand(Key key, ByteString value, ByteString operand) {
    return value.concat(operand);
  }

  @Override
  public boolean permitsMissingBase(Key key, ByteString operand) {
    return operand.equals(ORPHAN_OPERAND);
  }
}
