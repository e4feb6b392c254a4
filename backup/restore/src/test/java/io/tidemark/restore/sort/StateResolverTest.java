package io.tidemark.restore.sort;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.api.source.MergeOperator;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

public final class StateResolverTest {
  private static final Key KEY = Key.ofUtf8("key");
  private static final String OPERATOR = "concatenate/1";

  /** Refuses the operand "!", and permits "?" without a base. */
  public static final class AppendOperator implements MergeOperator {
    @Override
    public String getName() {
      return OPERATOR;
    }

    @Override
    public ByteString applyOperand(Key key, ByteString value, ByteString operand) {
      if (operand.toStringUtf8().equals("!")) {
        throw new InvalidInputException("the operand is malformed");
      }
      return value.concat(operand);
    }

    @Override
    public boolean permitsMissingBase(Key key, ByteString operand) {
      return operand.toStringUtf8().equals("?");
    }
  }

  @TempDir Path directory;

  @Test
  void appliesAChainThatExceedsMemoryInCommitOrder() {
    List<Change> records = new ArrayList<>(List.of(createPut(1, "base")));
    var expected = new StringBuilder("base");
    for (int commitTs = 2; commitTs < 30_000; commitTs++) {
      records.add(createMerge(commitTs, commitTs + ","));
      expected.append(commitTs).append(',');
    }

    assertThat(readState(List.of(), records))
        .containsExactly(createPut(29_999, expected.toString()));
  }

  @Test
  void prefersAPutToAMergeRecordOfTheSameTimestamp() {
    assertThat(
            readState(
                List.of(),
                List.of(
                    createPut(1, "a"),
                    createMerge(2, "b"),
                    createPut(2, "ab"),
                    createMerge(3, "c"),
                    createMerge(3, "c"))))
        .containsExactly(createPut(3, "abc"));
  }

  @Test
  void reportsAMissingBaseAsDamage() {
    Change merge = createMerge(3, "x");

    assertDamage("no earlier value", List.of(), merge);
    assertDamage("no earlier value", List.of(), createPut(1, "a"), new Change(KEY, 2, null), merge);
    assertDamage("no earlier value", List.of(), createMerge(2, "?"), merge);
    assertDamage(
        "no earlier value", List.of(new RangeDelete(KeyRange.ALL, 3)), createPut(1, "a"), merge);
    assertThat(readState(List.of(), List.of(createMerge(2, "?")))).isEmpty();
  }

  @Test
  void reportsABadOperandAndContradictoryCopiesAsDamage() {
    assertDamage("malformed", List.of(), createPut(1, "a"), createMerge(2, "!"));
    assertDamage(
        "two different values",
        List.of(),
        createPut(1, "a"),
        createMerge(2, "b"),
        createMerge(2, "c"));
    assertDamage(
        "two different values",
        List.of(),
        createPut(1, "a"),
        createMerge(2, "b"),
        new Change(KEY, 2, null));
  }

  @Test
  void appliesARangeDeleteBeforeThePutsOfItsCommit() {
    List<RangeDelete> deletes =
        List.of(new RangeDelete(KeyRange.ALL, 5), new RangeDelete(KeyRange.ofKey(KEY), 2));

    assertThat(readState(deletes, List.of(createPut(3, "a"), createMerge(4, "b")))).isEmpty();
    assertThat(readState(deletes, List.of(createPut(5, "a"), createMerge(6, "b"))))
        .containsExactly(createPut(6, "ab"));
  }

  @Test
  void namesAnOperatorThatIsNotOnTheClassPath() {
    assertThatThrownBy(
            () ->
                readState(
                    List.of(),
                    List.of(
                        createPut(1, "a"), Change.ofMerge(KEY, 2, "other/1", ByteString.EMPTY))))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("'other/1'");
  }

  /** The nodes of an embedded store load a restore with such a cursor. */
  @Test
  void refusesAMergeRecordWithoutAResolver() {
    RecordCursor cursor =
        openCursor(List.of(createPut(1, "a"), createMerge(2, "b")), VersionPolicy.NEWEST);

    assertThatThrownBy(cursor::advanceRow)
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(OPERATOR);
  }

  private void assertDamage(String message, List<RangeDelete> deletes, Change... records) {
    assertThatThrownBy(() -> readState(deletes, List.of(records)))
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining(message);
  }

  private List<Change> readState(List<RangeDelete> deletes, List<Change> records) {
    RecordCursor cursor =
        openCursor(records, VersionPolicy.MERGE_CHAIN)
            .withResolver(new StateResolver(deletes, new SortResources(directory, 1 << 20, 1)));
    List<Change> state = new ArrayList<>();
    cursor
        .readLiveBlocks(100)
        .forEachRemaining(block -> state.addAll(Records.decodeChanges(block)));
    return state;
  }

  /** Gives each record its own input. */
  private static RecordCursor openCursor(List<Change> records, VersionPolicy policy) {
    List<Iterator<byte[]>> inputs = new ArrayList<>();
    for (Change record : records) {
      var buffer = new RecordBuffer(0);
      buffer.addChange(record);
      inputs.add(List.of(buffer.toByteArray()).iterator());
    }
    return new RecordCursor(inputs, policy);
  }

  private static Change createPut(long commitTs, String value) {
    return new Change(KEY, commitTs, ByteString.copyFromUtf8(value));
  }

  private static Change createMerge(long commitTs, String operand) {
    return Change.ofMerge(KEY, commitTs, OPERATOR, ByteString.copyFromUtf8(operand));
  }
}
