package io.tidemark.replication.log;

import static io.tidemark.replication.FileSyncs.recordSyncs;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.google.common.io.MoreFiles;
import io.tidemark.protocol.DamagedFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileLogStorageTest {
  private static final String FIRST_NAME = "00000000000000000001.log";
  private static final int SEGMENT_BYTES = 100;
  private static final int FILE_HEADER_BYTES = 8;
  private static final int RECORD_BYTES = 33;

  @TempDir Path directory;
  private Path firstSegment;
  private AttachmentFiles attachments;
  private FileLogStorage log;
  private long snapshotIndex;
  private long recordedIndex;
  private final List<Boolean> monitorHeldByLocatorCalls = new ArrayList<>();
  private final List<Exception> failures = new ArrayList<>();

  @BeforeEach
  void createLog() throws IOException {
    firstSegment = directory.resolve(FIRST_NAME);
    openLog();
  }

  @AfterEach
  void closeLog() {
    log.shutdown();
  }

  @Test
  void agreesWithAMapThroughAppendsTruncationsAndRestarts() throws IOException {
    var random = new Random(1);
    var expected = new TreeMap<Long, LogEntry>();
    long nextIndex = 1;
    for (int term = 1; term <= 400; term++) {
      long firstIndex = expected.isEmpty() ? nextIndex : expected.firstKey();
      switch (random.nextInt(16)) {
        case 0 -> {
          long firstIndexKept = random.nextLong(firstIndex, nextIndex + 3);
          assertThat(log.truncatePrefix(firstIndexKept)).isTrue();
          expected.headMap(firstIndexKept).clear();
          snapshotIndex = Math.max(snapshotIndex, firstIndexKept - 1);
          nextIndex = Math.max(nextIndex, firstIndexKept);
        }
        case 1 -> {
          nextIndex = random.nextLong(firstIndex, nextIndex + 1);
          assertThat(log.truncateSuffix(nextIndex - 1)).isTrue();
          expected.tailMap(nextIndex).clear();
        }
        case 2 -> reopenLog();
        default -> expected.put(nextIndex, appendEntry(nextIndex++, term));
      }
      expected.forEach((index, entry) -> assertThat(log.getEntry(index)).isEqualTo(entry));
      assertThat(log.getEntry(nextIndex)).isNull();
    }
  }

  @Test
  void recoversTheCompleteRecordsOfAFileCutAtAnyByte() throws IOException {
    appendEntry(1, 1);
    appendEntry(2, 1);
    byte[] contents = Files.readAllBytes(firstSegment);

    for (int length = 0; length <= contents.length; length++) {
      Files.write(firstSegment, Arrays.copyOf(contents, length));
      reopenLog();

      int expectedCount = (length - FILE_HEADER_BYTES) / RECORD_BYTES;
      assertThat(log.getLastLogIndex()).as("length=%d", length).isEqualTo(expectedCount);
      LogEntry next = appendEntry(expectedCount + 1, 2);
      reopenLog();
      assertThat(log.getEntry(expectedCount + 1)).isEqualTo(next);
    }
  }

  @Test
  void neverReturnsADamagedEntryAndKeepsTheFilesAfterIt() throws IOException {
    appendEntries(9);
    flipBit(FILE_HEADER_BYTES + 2 * RECORD_BYTES - 1);
    List<Path> files = MoreFiles.listFiles(directory);

    assertThat(log.getEntry(2)).isNull();
    assertThatThrownBy(this::reopenLog)
        .isInstanceOf(DamagedFileException.class)
        .hasMessageContaining("entry 2");
    assertThat(MoreFiles.listFiles(directory)).hasSameElementsAs(files);
    assertThat(firstSegment).hasSize(FILE_HEADER_BYTES + 3 * RECORD_BYTES);
  }

  @Test
  void ignoresDamageToEntriesThatTheSnapshotContains() throws IOException {
    appendEntries(9);
    flipBit(FILE_HEADER_BYTES + 2 * RECORD_BYTES - 1);
    snapshotIndex = 3;

    reopenLog();

    assertThat(List.of(log.getFirstLogIndex(), log.getLastLogIndex())).containsExactly(4L, 9L);
  }

  @Test
  void refusesALogWithoutItsFirstSegment() throws IOException {
    appendEntries(9);
    Files.delete(firstSegment);
    snapshotIndex = 2;

    assertThatThrownBy(this::reopenLog)
        .isInstanceOf(DamagedFileException.class)
        .hasMessageContaining("lacks entry 3");
  }

  @Test
  void cutsOffADamagedLastEntryOnlyIfItMayBeUnsynced() throws IOException {
    appendEntries(2);
    flipBit(FILE_HEADER_BYTES + 2 * RECORD_BYTES - 1);

    recordedIndex = 2;
    assertThatThrownBy(this::reopenLog).isInstanceOf(DamagedFileException.class);
    recordedIndex = 1;
    reopenLog();
    assertThat(log.getLastLogIndex()).isEqualTo(1);
  }

  @Test
  void syncsEachAppendAndTheDirectoryEntryOfANewSegment() throws IOException {
    assertThat(recordSyncs(directory, () -> appendEntry(1, 1))).containsExactly("", FIRST_NAME);
    assertThat(recordSyncs(directory, () -> appendEntry(2, 1))).containsExactly(FIRST_NAME);
  }

  @Test
  void syncsAnAttachmentBeforeTheRecordThatRefersToIt() throws IOException {
    appendEntry(1, 1);

    assertThat(recordSyncs(directory, () -> log.appendEntry(createLargeEntry(2, 1))))
        .containsExactly("00000000000000000002-00000000000000000001.attachment", "", FIRST_NAME);
  }

  @Test
  void syncsEachDeletionAndTruncation() throws IOException {
    appendEntries(9);

    assertThat(recordSyncs(directory, () -> log.truncateSuffix(5)))
        .containsExactly("", "00000000000000000004.log");
    assertThat(recordSyncs(directory, () -> log.truncatePrefix(4))).containsExactly("");
  }

  @Test
  void syncsWhatAKilledProcessLeftUnsynced() throws IOException {
    appendEntries(2);

    assertThat(recordSyncs(directory, this::reopenLog)).containsExactly(FIRST_NAME, "");
  }

  @Test
  void refusesAnotherFormatVersionAndKeepsTheFile() throws IOException {
    appendEntry(1, 1);
    flipBit(FILE_HEADER_BYTES - 2);
    log.shutdown();

    assertThatThrownBy(this::openLog).hasMessageContaining("format version 257");
    assertThat(firstSegment).hasSize(FILE_HEADER_BYTES + RECORD_BYTES);
  }

  @Test
  void recoversAJointConfiguration() throws IOException {
    var entry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
    entry.setId(new LogId(1, 1));
    entry.setOldPeers(List.of(new PeerId("a", 1)));
    entry.setPeers(List.of(new PeerId("b", 1)));
    assertThat(log.appendEntry(entry)).isTrue();

    reopenLog();

    assertThat(log.getEntry(1)).isEqualTo(entry);
    assertThat(log.getConfigurations().getLastConfiguration().listPeers()).hasSize(2);
  }

  @Test
  void writesAnAttachmentOnceForTheLogAndTheStateMachine() throws IOException {
    LogEntry entry = createLargeEntry(1, 1);
    Path link = Files.createLink(directory.resolve("applied"), storeAttachment(entry));
    assertThat(log.appendEntry(entry)).isTrue();
    reopenLog();

    assertStored(entry);
    assertThat(Files.isSameFile(link, storeAttachment(entry))).isTrue();
    assertThat(Files.readAllBytes(link))
        .isEqualTo(
            Arrays.copyOfRange(entry.getData().array(), 3, AttachmentFiles.MIN_ENTRY_BYTES - 2));
    assertThat(Files.size(firstSegment)).isLessThan(SEGMENT_BYTES);
  }

  @Test
  void treatsADamagedOrMissingAttachmentAsADamagedEntry() throws IOException {
    List<LogEntry> entries =
        List.of(createLargeEntry(1, 1), createLargeEntry(2, 1), createLargeEntry(3, 1));
    assertThat(log.appendEntries(entries)).isEqualTo(3);
    Path damaged = storeAttachment(entries.get(1));
    Files.write(damaged, new byte[(int) Files.size(damaged)]);
    reopenLog();
    assertThat(log.getLastLogIndex()).isEqualTo(1);

    assertThat(log.appendEntry(entries.get(1))).isTrue();
    reopenLog();
    assertStored(entries.get(1));

    Files.delete(storeAttachment(entries.get(0)));
    assertThatThrownBy(this::reopenLog).isInstanceOf(DamagedFileException.class);
  }

  @Test
  void deletesAttachmentsOfEveryTermWithThePrefix() throws IOException {
    assertThat(log.appendEntry(createLargeEntry(1, 1))).isTrue();
    assertThat(log.truncateSuffix(0)).isTrue();
    assertThat(log.appendEntry(createLargeEntry(1, 2))).isTrue();
    LogEntry keptEntry = createLargeEntry(2, 2);
    assertThat(log.appendEntry(keptEntry)).isTrue();
    assertStored(createLargeEntry(1, 2));

    assertThat(log.truncatePrefix(2)).isTrue();

    assertThat(MoreFiles.listFiles(directory))
        .containsExactlyInAnyOrder(
            storeAttachment(keptEntry), directory.resolve("00000000000000000002.log"));
  }

  @Test
  void readsAnAttachmentOnlyForItsDataAndReportsDamageThen() throws IOException {
    LogEntry entry = createLargeEntry(1, 7);
    assertThat(log.appendEntries(List.of(entry, createLargeEntry(2, 7)))).isEqualTo(2);
    Files.delete(storeAttachment(entry));

    LogEntry storedEntry = requireNonNull(log.getEntry(1));

    assertThat(storedEntry.getId().getTerm()).isEqualTo(7);
    assertThat(failures).isEmpty();
    assertThatThrownBy(storedEntry::getData)
        .hasMessageContaining("missing or damaged")
        .isIn(failures);
  }

  @Test
  void writesAnAttachmentWithoutBlockingReaders() {
    assertThat(log.appendEntry(createLargeEntry(1, 1))).isTrue();

    assertThat(monitorHeldByLocatorCalls).startsWith(false);
  }

  private void assertStored(LogEntry expected) {
    assertThat(log.getEntry(expected.getId().getIndex()))
        .extracting(LogEntry::getId, LogEntry::getType, LogEntry::getData)
        .containsExactly(expected.getId(), expected.getType(), expected.getData());
  }

  private static LogEntry createLargeEntry(long index, long term) {
    byte[] data = new byte[AttachmentFiles.MIN_ENTRY_BYTES];
    new Random(1000 * index + term).nextBytes(data);
    var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, term));
    entry.setData(ByteBuffer.wrap(data));
    return entry;
  }

  private Path storeAttachment(LogEntry entry) throws IOException {
    return attachments.storeAttachment(entry.getId(), entry.getData()).orElseThrow();
  }

  private LogEntry appendEntry(long index, long term) {
    var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, term));
    entry.setData(ByteBuffer.allocate(Long.BYTES).putLong(0, index * term));
    assertThat(log.appendEntry(entry)).isTrue();
    return entry;
  }

  private void appendEntries(int count) {
    for (int index = 1; index <= count; index++) {
      appendEntry(index, 1);
    }
  }

  private void flipBit(int offset) throws IOException {
    byte[] contents = Files.readAllBytes(firstSegment);
    contents[offset] ^= 1;
    Files.write(firstSegment, contents);
  }

  private void reopenLog() throws IOException {
    log.shutdown();
    openLog();
  }

  private void openLog() throws IOException {
    var options = new LogStorageOptions();
    options.setConfigurationManager(new ConfigurationManager());
    attachments =
        new AttachmentFiles(
            directory,
            data -> {
              monitorHeldByLocatorCalls.add(Thread.holdsLock(log));
              return Optional.of(new AttachmentFiles.Extent(3, data.size() - 5));
            },
            failures::add);
    log = new FileLogStorage(directory, SEGMENT_BYTES, attachments);
    log.recoverSegments(snapshotIndex, recordedIndex);
    assertThat(log.init(options)).isTrue();
  }
}
