package io.tidemark.replication.log;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.google.common.base.Ticker;
import com.google.common.io.MoreFiles;
import io.tidemark.protocol.DamagedFileException;
import io.tidemark.replication.log.LogSegment.PreparedEntry;
import io.tidemark.runtime.file.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A Raft log in append-only segment files: each byte is written once, and a batch costs one sync.
 *
 * <p>Recovery cuts off a last append that a crash may have torn. That is safe even if it was
 * acknowledged, because the rejoin rule treats every restarted replica as one with an old disk.
 * Damage to any other entry after the snapshot fails the recovery, and deletes none of them.
 *
 * <p>SOFAJRaft's disk thread makes all modifications; any thread may read. As that library expects,
 * an I/O error is logged and reported through the return value, and stops the replica.
 */
public final class FileLogStorage implements LogStorage {
  private static final Logger logger = LoggerFactory.getLogger(FileLogStorage.class);

  private final Path directory;
  private final long segmentBytes;
  private final AttachmentFiles attachments;
  private final AppendLatency appendLatency = new AppendLatency(Ticker.systemTicker());
  private final List<LogSegment> segments = new ArrayList<>();
  private final List<ConfigurationEntry> recoveredConfigurations = new ArrayList<>();

  /** Cached because SOFAJRaft reads the whole entry to get its term, for every message it sends. */
  private volatile @Nullable LogEntry lastEntry;

  private volatile @Nullable ConfigurationManager configurations;
  private volatile long syncedIndex;

  private interface FileOperation {
    void run() throws IOException;
  }

  /** Creates a log that starts a new file once the current one has {@code segmentBytes}. */
  public FileLogStorage(Path directory, long segmentBytes, AttachmentFiles attachments) {
    this.attachments = attachments;
    this.directory = directory;
    this.segmentBytes = segmentBytes;
  }

  /**
   * Opens the files. Call it once, before SOFAJRaft calls {@link #init}.
   *
   * @param snapshotIndex the last entry in the replica's snapshot, or 0
   * @param recordedIndex an entry that is known to have been synced, or 0
   * @throws DamagedFileException if an entry after {@code snapshotIndex} was synced and is lost
   */
  public synchronized void recoverSegments(long snapshotIndex, long recordedIndex)
      throws IOException {
    Files.createDirectories(directory);
    for (Path path : listSegmentFiles(directory)) {
      long firstIndex = LogSegment.parseFirstIndex(path);
      if (segments.isEmpty() || segments.getLast().getNextIndex() != firstIndex) {
        if (firstIndex > snapshotIndex + 1) {
          throw new DamagedFileException(
              "the Raft log in %s lacks entry %d, or it is damaged"
                  .formatted(
                      directory,
                      segments.isEmpty() ? snapshotIndex + 1 : segments.getLast().getNextIndex()));
        }
        // The snapshot contains the entries before this segment, and those that are lost.
        removeEntriesAfter(0);
        recoveredConfigurations.clear();
      }
      segments.add(LogSegment.recoverSegment(path, attachments, this::recoverEntry));
    }
    if (!segments.isEmpty()) {
      segments.getLast().discardTornAppend(recordedIndex);
    }
    syncDirectory();
    removeEntriesAfter(getLastLogIndex());
    syncedIndex = getLastLogIndex();
  }

  /** Passes the intact entries of a log that is not open to {@code visitor}. Changes no file. */
  public static void scanEntries(Path directory, Consumer<LogEntry> visitor) throws IOException {
    var attachments = new AttachmentFiles(directory, _ -> Optional.empty(), _ -> {});
    for (Path path : listSegmentFiles(directory)) {
      LogSegment.recoverSegment(path, attachments, visitor).close();
    }
  }

  private static List<Path> listSegmentFiles(Path directory) throws IOException {
    return MoreFiles.listFiles(directory).stream()
        .filter(path -> path.toString().endsWith(LogSegment.FILE_SUFFIX))
        .sorted()
        .toList();
  }

  @Override
  public synchronized boolean init(LogStorageOptions options) {
    configurations = options.getConfigurationManager();
    recoveredConfigurations.forEach(configurations::add);
    return true;
  }

  /** Returns SOFAJRaft's index of the configurations in this log and in the snapshot before it. */
  public ConfigurationManager getConfigurations() {
    return requireNonNull(configurations, "the log is not initialized");
  }

  /** Returns the ID of the last entry, or (0, 0) if the log is empty. */
  public synchronized LogId getLastLogId() {
    return lastEntry == null ? new LogId() : lastEntry.getId().copy();
  }

  /** Returns whether the log has no entry. It does not wait for a running append. */
  public boolean isEmpty() {
    return lastEntry == null;
  }

  /** Returns the longest append that is running or has finished since the previous call. */
  public Duration pollAppendLatency() {
    return appendLatency.pollMaximum();
  }

  /** Returns the last entry that was recovered, or appended and synced. */
  public long getSyncedIndex() {
    return syncedIndex;
  }

  @Override
  public synchronized long getFirstLogIndex() {
    return segments.isEmpty() ? 1 : segments.getFirst().getFirstIndex();
  }

  @Override
  public long getLastLogIndex() {
    return getLastLogId().getIndex();
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    LogEntry entry = lastEntry; // Without the monitor, which a stalled write can hold.
    return entry != null && entry.getId().getIndex() == index ? entry : findStoredEntry(index);
  }

  private synchronized @Nullable LogEntry findStoredEntry(long index) {
    try {
      return readEntry(index);
    } catch (IOException e) {
      logger.error("Cannot read entry {} of the Raft log in {}", index, directory, e);
      return null;
    }
  }

  @Override
  @Deprecated
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    return entries.isEmpty() || tryOperation("append to", () -> storeEntries(entries))
        ? entries.size()
        : 0;
  }

  /** Deletes whole segments only, so some entries before {@code firstIndexKept} may remain. */
  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    if (firstIndexKept > getLastLogIndex()) {
      return reset(firstIndexKept);
    }
    return tryOperation(
        "truncate",
        () -> {
          for (LogSegment segment : detachSegmentsBefore(firstIndexKept)) {
            deleteSegment(segment);
          }
          attachments.deleteFilesBefore(getFirstLogIndex());
        });
  }

  @Override
  public synchronized boolean truncateSuffix(long lastIndexKept) {
    return tryOperation("truncate", () -> removeEntriesAfter(lastIndexKept));
  }

  /** Empties the log. The next append determines its first index. */
  @Override
  public boolean reset(long nextLogIndex) {
    return truncateSuffix(0)
        && tryOperation("truncate", () -> attachments.deleteFilesBefore(nextLogIndex));
  }

  @Override
  public synchronized void shutdown() {
    segments.forEach(segment -> tryOperation("close", segment::close));
    segments.clear();
  }

  private void recoverEntry(LogEntry entry) {
    lastEntry = entry;
    if (LogRecords.isConfiguration(entry)) {
      var oldConfiguration =
          entry.getOldPeers() == null
              ? new Configuration()
              : new Configuration(entry.getOldPeers());
      recoveredConfigurations.add(
          new ConfigurationEntry(
              entry.getId(), new Configuration(entry.getPeers()), oldConfiguration));
    }
  }

  private @Nullable LogEntry readEntry(long index) throws IOException {
    for (LogSegment segment : segments.reversed()) {
      if (segment.getFirstIndex() <= index && index < segment.getNextIndex()) {
        return segment.readEntry(index);
      }
    }
    return null;
  }

  /** The syncs run outside the monitor, so that a slow disk does not delay heartbeats. */
  private void storeEntries(List<LogEntry> entries) throws IOException {
    appendLatency.startAppend();
    try {
      List<PreparedEntry> preparedEntries = new ArrayList<>();
      for (LogEntry entry : entries) {
        preparedEntries.add(
            new PreparedEntry(
                entry, attachments.detachAttachment(entry.getId(), entry.sliceData())));
      }
      writeEntries(preparedEntries).syncFile();
      syncedIndex = entries.getLast().getId().getIndex();
    } finally {
      appendLatency.finishAppend();
    }
  }

  /** Writes {@code entries} without syncing them, and returns the segment that holds them. */
  private synchronized LogSegment writeEntries(List<PreparedEntry> entries) throws IOException {
    long index = entries.getFirst().entry().getId().getIndex();
    checkArgument(
        segments.isEmpty() || index == segments.getLast().getNextIndex(),
        "entry %s does not follow the last entry %s",
        index,
        getLastLogIndex());
    if (segments.isEmpty() || segments.getLast().getTotalBytes() >= segmentBytes) {
      segments.add(LogSegment.createSegment(directory, index, attachments));
      syncDirectory();
    }
    segments.getLast().appendEntries(entries);
    lastEntry = entries.getLast().entry();
    return segments.getLast();
  }

  private synchronized List<LogSegment> detachSegmentsBefore(long index) {
    List<LogSegment> detached =
        segments.stream().takeWhile(segment -> segment.getNextIndex() <= index).toList();
    segments.subList(0, detached.size()).clear();
    return detached;
  }

  private void removeEntriesAfter(long index) throws IOException {
    while (!segments.isEmpty() && segments.getLast().getFirstIndex() > index) {
      deleteSegment(segments.removeLast());
    }
    if (!segments.isEmpty() && segments.getLast().getNextIndex() > index + 1) {
      segments.getLast().truncateEntries(index + 1);
    }
    lastEntry = readEntry(index);
  }

  /** Deletes durably, so that a power loss between two deletions cannot leave a gap. */
  private void deleteSegment(LogSegment segment) throws IOException {
    segment.deleteFile();
    syncDirectory();
  }

  private void syncDirectory() throws IOException {
    LocalFiles.syncPath(directory);
  }

  private boolean tryOperation(String verb, FileOperation operation) {
    try {
      operation.run();
      return true;
    } catch (IOException e) {
      logger.error("Cannot {} the Raft log in {}", verb, directory, e);
      return false;
    }
  }
}
