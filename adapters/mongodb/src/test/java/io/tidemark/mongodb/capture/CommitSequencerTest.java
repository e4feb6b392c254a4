package io.tidemark.mongodb.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.source.SourceCommit;
import io.tidemark.mongodb.bson.RawElement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitSequencerTest {
  private final CommitSequencer sequencer =
      new CommitSequencer(
          new GroupId(2),
          0,
          _ -> {
            throw new AssertionError();
          });

  private static String formatInsert(int id) {
    return "{op: 'i', ns: 'shop.orders', ui: UUID('00000000-0000-0000-0000-000000000001'), o: {_id: %d}}"
        .formatted(id);
  }

  private void addEntry(long timestamp, String json) {
    sequencer.addEntry(RawElement.ofDocument(BsonDocument.parse(json)), timestamp);
  }

  private List<Long> pollTimes() {
    return Stream.generate(() -> sequencer.pollCommit(Long.MAX_VALUE))
        .takeWhile(Optional::isPresent)
        .map(commit -> commit.orElseThrow().version())
        .toList();
  }

  @Test
  void holdsLaterCommitsUntilAPreparedTransactionIsDecided() {
    addEntry(1, formatInsert(1));
    addEntry(
        2,
        "{op: 'c', ns: 'admin.$cmd', o: {applyOps: [%s], prepare: true}}"
            .formatted(formatInsert(2)));
    addEntry(
        3,
        "{op: 'c', ns: 'admin.$cmd', o: {applyOps: [%s], prepare: true}}"
            .formatted(formatInsert(3)));
    addEntry(5, formatInsert(4));
    assertThat(pollTimes()).containsExactly(1L);

    addEntry(
        6,
        "{op: 'c', ns: 'admin.$cmd', o: {commitTransaction: 1, commitTimestamp: Timestamp(0, 4)}, prevOpTime: {ts: Timestamp(0, 2)}}");
    assertThat(sequencer.getResolvedTs()).isEqualTo(2);

    addEntry(
        7,
        "{op: 'c', ns: 'admin.$cmd', o: {abortTransaction: 1}, prevOpTime: {ts: Timestamp(0, 3)}}");
    assertThat(pollTimes()).containsExactly(4L, 5L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          op: 'x', ns: 'shop.orders', o: {}                                         | unknown entry type 'x'
          op: 'c', ns: 'shop.$cmd', o: {shuffle: 'orders'}                          | unknown command 'shuffle'
          op: 'c', ns: 'shop.$cmd', o: {collMod: 'orders', colour: 1}               | unknown option 'colour'
          op: 'u', ns: 'shop.orders', o: {$v: 3, diff: {}}                          | unknown update version 3
          op: 'u', ns: 'shop.orders', o: {$v: 2, diff: {sa: {z: {}}}}               | unknown diff section 'z'
          op: 'u', ns: 'admin.system.version', o2: {_id: 'featureCompatibilityVersion'} | feature compatibility version
          op: 'c', o: {commitTransaction: 1, commitTimestamp: Timestamp(0, 1)}      | without an earlier prepare entry
          """)
  void refusesAnUnknownEntryByName(String fields, String expectedMessage) {
    assertThatThrownBy(
            () -> addEntry(2, "{ui: UUID('00000000-0000-0000-0000-000000000001'), " + fields + "}"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void ignoresAnUnknownEntryOfAnInternalDatabase() {
    addEntry(1, "{op: 'c', ns: 'config.$cmd', o: {shuffle: 'sessions'}}");

    assertThat(sequencer.pollCommit(1)).hasValue(new SourceCommit(1, Map.of()));
  }
}
