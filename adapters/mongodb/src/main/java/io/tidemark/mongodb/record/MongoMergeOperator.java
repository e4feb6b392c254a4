package io.tidemark.mongodb.record;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.source.MergeOperator;
import io.tidemark.mongodb.bson.DocumentDiffs;
import io.tidemark.mongodb.bson.RawElement;
import java.nio.ByteBuffer;

/** Applies an operand that is a sequence of steps. Each is one byte of its type and a document. */
public final class MongoMergeOperator implements MergeOperator {
  public static final String NAME = "mongodb/1";

  /** The step's document is the diff of an update. */
  public static final byte DIFF = 1;

  /** The step's document is a command that changes a catalog record. */
  public static final byte COMMAND = 2;

  /**
   * A diff of a document of {@code config.collections}. A delete from that collection only sets
   * {@link #DROPPED_FIELD}, and a scan does not return such a document, so the base can be missing.
   */
  public static final byte OPTIONAL_DIFF = 3;

  public static final String DROPPED_FIELD = "tidemarkDropped";

  public static ByteString encodeStep(byte type, RawElement document) {
    return UnsafeByteOperations.unsafeWrap(
        ByteBuffer.allocate(1 + document.getValueSize())
            .put(type)
            .put(document.bytes(), document.valueOffset(), document.getValueSize())
            .array());
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public ByteString applyOperand(Key key, ByteString value, ByteString operand) {
    byte[] steps = operand.toByteArray();
    try {
      RawElement result = RawElement.ofDocument(value);
      for (int offset = 0; offset < steps.length; ) {
        RawElement step = RawElement.ofDocument(steps, offset + 1);
        result =
            switch (steps[offset]) {
              case DIFF, OPTIONAL_DIFF -> DocumentDiffs.applyDiff(result, step);
              case COMMAND -> CatalogRecords.applyCommand(result, step);
              default ->
                  throw new InvalidInputException(
                      "an operand has a step of the unknown type " + steps[offset]);
            };
        offset = step.endOffset();
      }
      return result.copyValue();
    } catch (IndexOutOfBoundsException | IllegalArgumentException | org.bson.BSONException e) {
      throw new InvalidInputException("an operand or its base is malformed BSON", e);
    }
  }

  @Override
  public boolean permitsMissingBase(Key key, ByteString operand) {
    return operand.byteAt(0) == OPTIONAL_DIFF;
  }
}
