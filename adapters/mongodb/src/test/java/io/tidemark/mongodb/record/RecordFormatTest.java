package io.tidemark.mongodb.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.source.MergeOperator;
import io.tidemark.mongodb.bson.RawElement;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stored bytes of release 0.7.0, which every later release must read and write. */
class RecordFormatTest {
  private static final Key PREFIX =
      RecordKeys.getCollectionPrefix(
          new GroupId(2), "shop.orders", ByteString.copyFrom(new byte[16]));

  private static RawElement parseJson(String json) {
    return RawElement.ofDocument(BsonDocument.parse(json));
  }

  private static Key encodeId(String json) {
    return RecordKeys.getDocumentKey(PREFIX, parseJson("{_id: " + json + "}").getFirstField());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          120                         | 0c0580030d00
          120.0                       | 0c0580030d00
          {$numberDecimal: "120.00"}  | 0c0580030d00
          -0.5                        | 0c037fffccff
          {$numberDecimal: "-0"}      | 0c04
          "a"                         | 11610000
          {a: null, b: [true]}        | 16076100001b6200002a010000
          {$date: {$numberLong: "1"}} | 2f8000000000000001
          """)
  void encodesAnId(String json, String expectedHex) {
    assertThat(encodeId(json).toHex()).isEqualTo("000203" + "00".repeat(16) + expectedHex);
  }

  @Test
  void endsALongKeyWithItsHash() {
    Key first = encodeId("'" + "x".repeat(100_000) + "1'");
    Key second = encodeId("'" + "x".repeat(100_000) + "2'");

    assertThat(first.size()).isEqualTo(4032);
    assertThat(first).isNotEqualTo(second);
    assertThat(RecordKeys.getOrderedPrefix(first)).isEqualTo(RecordKeys.getOrderedPrefix(second));
  }

  @Test
  void appliesAStoredOperand() {
    // The diffs {u: {a: 2}} and {d: {b: false}}
    ByteString operand =
        ByteString.fromHex(
            "01140000000375000c000000106100020000000000" + "011100000003640009000000086200000000");

    ByteString result =
        MergeOperator.loadOperator("mongodb/1")
            .applyOperand(PREFIX, parseJson("{_id: 1, a: 1, b: 1}").copyValue(), operand);

    assertThat(result).isEqualTo(parseJson("{_id: 1, a: 2}").copyValue());
  }

  @Test
  void refusesAnOperandThatDoesNotFitItsBase() {
    ByteString base = parseJson("{_id: 1, a: 1}").copyValue();
    ByteString nestedDiff =
        MongoMergeOperator.encodeStep(MongoMergeOperator.DIFF, parseJson("{sa: {u: {b: 1}}}"));

    for (ByteString operand : List.of(nestedDiff, nestedDiff.substring(0, 8))) {
      assertThatThrownBy(() -> new MongoMergeOperator().applyOperand(PREFIX, base, operand))
          .isInstanceOf(InvalidInputException.class);
    }
  }

  @Test
  void convertsClusterTimesWithoutLoss() {
    var time = new BsonTimestamp(1_799_373_600, 300_000);

    assertThat(ClusterTimes.toTimestamp(time)).isEqualTo((1_799_373_600_000L << 18) + 300_000);
    assertThat(ClusterTimes.toClusterTime(ClusterTimes.toTimestamp(time))).isEqualTo(time);
    assertThatThrownBy(() -> ClusterTimes.toTimestamp(new BsonTimestamp(1, 262_144_000)))
        .hasMessageContaining("increment=262144000");
  }
}
