package io.tidemark.replication.staging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.FileIdentity;
import io.tidemark.api.proto.FileLocation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagingAreaTest {
  private static final byte[] CONTENTS = {1, 2, 3};
  private static final FileIdentity FILE =
      FileIdentity.newBuilder()
          .setName("name")
          .setSizeBytes(CONTENTS.length)
          .setChecksum(Hashing.crc32c().hashBytes(CONTENTS).asInt())
          .build();

  @TempDir Path directory;
  private final List<String> reads = new ArrayList<>();
  private long nowNanos;
  private StagingArea area;

  @BeforeEach
  void createArea() {
    var ticker =
        new Ticker() {
          @Override
          public long read() {
            return nowNanos;
          }
        };
    area = new StagingArea(directory.resolve("staged"), this::readChunk, Runnable::run, ticker);
  }

  /** Returns one byte at a time. The node's name selects a fault. */
  private void readChunk(FileLocation source, long offset, StagingArea.ChunkConsumer consumer)
      throws IOException {
    reads.add(source.getNode() + "@" + offset);
    if (source.getNode().equals("failing") && offset == 1) {
      throw new UnavailableException("injected failure");
    }
    if (source.getNode().equals("slow")) {
      advanceTime(StagingArea.DOWNLOAD_IDLE_TIMEOUT);
    }
    byte[] contents = source.getNode().equals("damaged") ? new byte[CONTENTS.length] : CONTENTS;
    consumer.consumeChunk(new ByteArrayInputStream(contents, (int) offset, 1));
  }

  @Test
  void resumesInterruptedDownloadFromAnotherNode() {
    assertThat(tryDownload("failing")).isFalse();
    assertThat(area.tryClaimFiles(List.of(FILE))).isFalse();

    assertThat(tryDownload("intact")).isTrue();

    assertThat(reads).containsExactly("failing@0", "failing@1", "intact@1", "intact@2");
    assertThat(area.findFile(FILE).orElseThrow()).hasBinaryContent(CONTENTS);
  }

  @Test
  void discardsDownloadWithWrongChecksum() {
    assertThat(tryDownload("damaged")).isFalse();
    assertThat(area.findFile(FILE)).isEmpty();

    assertThat(tryDownload("intact")).isTrue();
    assertThat(area.findFile(FILE).orElseThrow()).hasBinaryContent(CONTENTS);
  }

  @Test
  void pausesDownloadThatNobodyRequests() {
    assertThat(tryDownload("slow")).isFalse();
    assertThat(reads).containsExactly("slow@0");
  }

  @Test
  void keepsFileUntilItIsReleasedAndEveryClaimIsLinked() throws IOException {
    FileIdentity file = area.createFile(new ByteArrayInputStream(CONTENTS));
    assertThat(area.tryClaimFiles(List.of(file, file))).isTrue();

    area.releaseFile(file);
    area.linkFile(file, directory.resolve("first"));
    area.linkFile(file, directory.resolve("second"));

    assertThat(directory.resolve("second")).hasBinaryContent(CONTENTS);
    assertThat(directory.resolve("staged")).isEmptyDirectory();
    assertThatThrownBy(() -> area.linkFile(file, directory.resolve("third")))
        .isInstanceOf(IOException.class);
  }

  @Test
  void deletesIdleFilesExceptHeldOnes() throws IOException {
    FileIdentity held = area.createFile(new ByteArrayInputStream(CONTENTS));
    assertThat(tryDownload("intact")).isTrue();
    area.deleteExpiredFiles();
    assertThat(area.findFile(FILE)).isPresent();

    for (int pass = 0; pass < StagingArea.MAX_IDLE_PASSES; pass++) {
      area.deleteExpiredFiles();
    }

    assertThat(MoreFiles.listFiles(directory.resolve("staged")))
        .containsExactly(area.findFile(held).orElseThrow());
  }

  @Test
  void linksAClaimedFileAfterAPause() throws IOException {
    assertThat(tryDownload("intact")).isTrue();
    assertThat(area.tryClaimFiles(List.of(FILE))).isTrue();

    advanceTime(Duration.ofHours(1));
    area.deleteExpiredFiles();

    area.linkFile(FILE, directory.resolve("link"));
    assertThat(directory.resolve("link")).hasBinaryContent(CONTENTS);
  }

  private boolean tryDownload(String node) {
    return !area.requestFile(FileLocation.newBuilder().setFile(FILE).setNode(node).build())
        .isCompletedExceptionally();
  }

  private void advanceTime(Duration duration) {
    nowNanos += duration.toNanos();
  }
}
