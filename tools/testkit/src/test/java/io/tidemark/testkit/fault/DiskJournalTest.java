package io.tidemark.testkit.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a JVM under the preloaded library, and reverts what it has not synced. */
class DiskJournalTest {
  @TempDir Path directory;
  private Path dataDirectory;

  /** Writes through each of the JDK's file APIs that the servers use. */
  static final class Writer {
    private Writer() {}

    static void main(String[] arguments) throws IOException {
      Path directory = Path.of(arguments[0]);
      Files.writeString(directory.resolve("temporary"), "lost");
      Files.move(directory.resolve("temporary"), directory.resolve("renamed"));
      try (var output = new FileOutputStream(directory.resolve("appended").toFile(), true)) {
        output.write('a');
        output.getFD().sync();
        output.write('b');
      }
      Path overwritten = directory.resolve("overwritten");
      try (var file = new RandomAccessFile(overwritten.toFile(), "rw");
          var channel = FileChannel.open(overwritten, StandardOpenOption.WRITE)) {
        file.writeBytes("0000");
        channel.force(false);
        file.seek(1);
        file.writeBytes("11");
        channel.write(ByteBuffer.wrap(new byte[] {'2', '2', '2'}), 2);
      }
    }
  }

  @BeforeEach
  void createDataDirectory() throws IOException {
    dataDirectory = Files.createDirectory(directory.resolve("data"));
  }

  @Test
  void revertsExactlyTheUnsyncedWrites() throws Exception {
    assertThat(readJournal(startWriter()).revertWrites(dataDirectory, 0, new Random(1)))
        .isEqualTo(3);

    assertThat(dataDirectory.resolve("renamed")).isEmptyFile();
    assertThat(dataDirectory.resolve("appended")).hasContent("a");
    assertThat(dataDirectory.resolve("overwritten")).hasContent("0000");
  }

  @Test
  void keepsThePagesThatSurvive() throws Exception {
    readJournal(startWriter()).revertWrites(dataDirectory, 1, new Random(1));

    assertThat(dataDirectory.resolve("appended")).hasContent("ab");
    assertThat(dataDirectory.resolve("overwritten")).hasContent("01222");
  }

  @Test
  void blocksSyncsWhileTheMarkerExists() throws Exception {
    Path marker = Files.createFile(directory.resolve("journal.hung"));
    Process writer = startWriter();
    try {
      assertThat(writer.waitFor(Duration.ofSeconds(1))).isFalse();
    } finally {
      Files.delete(marker);
    }
    assertThat(writer.waitFor()).isZero();
  }

  private Process startWriter() throws IOException {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--class-path=" + System.getProperty("java.class.path"),
            Writer.class.getName(),
            dataDirectory.toString());
    builder
        .environment()
        .putAll(
            DiskFaults.createEnvironment(
                DiskFaults.compileLibrary(directory), directory.resolve("journal")));
    return builder.start();
  }

  private DiskJournal readJournal(Process writer) throws IOException, InterruptedException {
    assertThat(writer.waitFor()).isZero();
    return new DiskJournal(directory.resolve("journal." + writer.pid()));
  }
}
