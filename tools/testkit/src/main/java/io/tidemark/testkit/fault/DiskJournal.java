package io.tidemark.testkit.fault;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** The writes that one process has not synced, as {@code disk_faults.c} has recorded them. */
final class DiskJournal {
  private static final int RECORD_BYTES = 5 * Long.BYTES;
  private static final long SYNC_RECORD = -1;
  private static final int PAGE_BYTES = 4096;

  private record FileId(long inode, long creationNanos) {}

  private record Write(int journalOffset, long fileSize, long offset, ByteBuffer overwritten) {}

  private final ListMultimap<FileId, Write> unsyncedWrites = ArrayListMultimap.create();

  /** Reads the journal of a process that has exited. */
  DiskJournal(Path journalFile) throws IOException {
    ByteBuffer journal =
        ByteBuffer.wrap(Files.readAllBytes(journalFile)).order(ByteOrder.nativeOrder());
    while (journal.remaining() >= RECORD_BYTES) {
      int journalOffset = journal.position();
      List<Write> writes = unsyncedWrites.get(new FileId(journal.getLong(), journal.getLong()));
      long fileSize = journal.getLong();
      long offset = journal.getLong();
      int overwrittenCount = (int) Math.min(journal.getLong(), journal.remaining());
      if (fileSize == SYNC_RECORD) {
        writes.removeIf(write -> write.journalOffset() < offset);
      } else {
        ByteBuffer overwritten = journal.slice(journal.position(), overwrittenCount);
        writes.add(new Write(journalOffset, fileSize, offset, overwritten));
        journal.position(journal.position() + overwrittenCount);
      }
    }
  }

  /**
   * Reverts unsynced writes to the files under {@code directory}. Names and truncations stay.
   *
   * @param survivalProbability the chance that a file keeps its size, and that a page of it keeps
   *     its content
   * @return the number of files that had such writes
   */
  int revertWrites(Path directory, double survivalProbability, Random random) throws IOException {
    int fileCount = 0;
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
        var id =
            new FileId(
                (long) Files.getAttribute(path, "unix:ino"),
                ((FileTime) Files.getAttribute(path, "creationTime")).to(NANOSECONDS));
        List<Write> writes = unsyncedWrites.removeAll(id);
        if (!writes.isEmpty()) {
          revertFile(path, writes, survivalProbability, random);
          fileCount++;
        }
      }
    }
    return fileCount;
  }

  private static void revertFile(
      Path path, List<Write> writes, double survivalProbability, Random random) throws IOException {
    byte[] current = Files.readAllBytes(path);
    byte[] synced = new byte[current.length];
    int syncedSize =
        (int) writes.stream().mapToLong(Write::fileSize).reduce(current.length, Math::min);
    System.arraycopy(current, 0, synced, 0, syncedSize);
    for (Write write : writes.reversed()) {
      int count = (int) Math.min(write.overwritten().remaining(), syncedSize - write.offset());
      if (count > 0) {
        write.overwritten().get(synced, (int) write.offset(), count);
      }
    }
    for (int offset = 0; offset < current.length; offset += PAGE_BYTES) {
      if (random.nextDouble() < survivalProbability) {
        System.arraycopy(
            current, offset, synced, offset, Math.min(PAGE_BYTES, current.length - offset));
      }
    }
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.write(synced);
      file.setLength(random.nextDouble() < survivalProbability ? current.length : syncedSize);
    }
  }
}
