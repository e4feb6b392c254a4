package io.tidemark.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.StateChecksum;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
  private static final Instant TIME = Instant.parse("2027-01-01T00:00:00.123456Z");

  @TempDir Path directory;
  private final Map<Key, ByteString> store = new HashMap<>();
  private final List<TransactionRecord> records = new ArrayList<>();

  @Test
  void expectedChecksumEqualsReplayedStoreAtEveryTimestamp() throws IOException {
    var random = new Random(1);
    Map<Long, StateChecksum> checksums = new TreeMap<>();
    for (long startTs = 10; startTs < 3000; startTs += 10) {
      Outcome outcome = random.nextInt(5) == 0 ? Outcome.ABORTED : Outcome.COMMITTED;
      TransactionRecord record = addRecord(outcome, startTs, random.nextInt(-10, 10));
      if (outcome == Outcome.COMMITTED) {
        applyRecord(record);
      }
      checksums.put(startTs + 1, computeStoreChecksum());
    }

    assertThat(records)
        .flatMap(TransactionRecord::listWrites)
        .anyMatch(write -> write.value() == null);
    assertThat(
            ExpectedState.computeStates(List.of(writeHistory()), List.copyOf(checksums.keySet())))
        .map(ExpectedState::checksum)
        .containsExactlyElementsOf(checksums.values());
  }

  @Test
  void unknownTransactionMayApplyWhollyOrNotAtAll() throws IOException {
    addRecord(Outcome.UNKNOWN, 10, 1);
    applyRecord(addRecord(Outcome.UNKNOWN, 20, 2));
    ExpectedState state = computeState(30);

    assertThat(state.matchesChecksum(computeStoreChecksum())).isTrue();
    store.remove(LedgerKeys.getEntryKey(2, 1));
    assertThat(state.matchesChecksum(computeStoreChecksum())).isFalse();
  }

  @Test
  void detectsLostCommit() throws IOException {
    applyRecord(addRecord(Outcome.COMMITTED, 10, 1));
    addRecord(Outcome.COMMITTED, 20, 1);

    assertThat(computeState(21).matchesChecksum(computeStoreChecksum())).isFalse();
  }

  @Test
  void detectsLostUpdate() throws IOException {
    addRecord(Outcome.COMMITTED, 10, 1);
    addRecord(Outcome.COMMITTED, 20, 1);
    records.forEach(this::applyRecord);

    assertThat(computeState(21).matchesChecksum(computeStoreChecksum())).isFalse();
  }

  @Test
  void readsBackEveryOutcomeAndRejectsTruncatedFile() throws IOException {
    for (Outcome outcome : Outcome.values()) {
      applyRecord(addRecord(outcome, 10L + records.size(), -1));
    }
    Path path = writeHistory();
    List<TransactionRecord> actual = new ArrayList<>();
    HistoryReader.readHistory(path, actual::add);
    assertThat(actual).isEqualTo(records);

    byte[] bytes = Files.readAllBytes(path);
    Files.write(path, Arrays.copyOf(bytes, bytes.length - 1));
    assertThatThrownBy(() -> HistoryReader.readHistory(path, _ -> {}))
        .hasMessageContaining("truncated or corrupt");
    assertThatThrownBy(() -> new HistoryWriter(path)).hasMessageContaining("already exists");
  }

  private TransactionRecord addRecord(Outcome outcome, long startTs, int account) {
    AccountState state = AccountState.decodeValue(store.get(LedgerKeys.getBalanceKey(account)));
    OptionalLong commitTs =
        outcome == Outcome.ABORTED ? OptionalLong.empty() : OptionalLong.of(startTs + 1);
    records.add(
        new TransactionRecord(
            outcome,
            startTs,
            commitTs,
            TIME,
            TIME.plusMillis(5),
            List.of(new Posting(account, -7, state))));
    return records.getLast();
  }

  private void applyRecord(TransactionRecord record) {
    record.listWrites().forEach(write -> store.compute(write.key(), (_, _) -> write.value()));
  }

  private StateChecksum computeStoreChecksum() {
    return store.entrySet().stream()
        .map(entry -> StateChecksum.of(entry.getKey().getBytes(), entry.getValue().toByteArray()))
        .reduce(StateChecksum.EMPTY, StateChecksum::plus);
  }

  private ExpectedState computeState(long timestamp) throws IOException {
    return ExpectedState.computeStates(List.of(writeHistory()), List.of(timestamp)).getFirst();
  }

  private Path writeHistory() throws IOException {
    Path path = directory.resolve("history");
    try (var writer = new HistoryWriter(path)) {
      records.forEach(writer::appendRecord);
    }
    return path;
  }
}
