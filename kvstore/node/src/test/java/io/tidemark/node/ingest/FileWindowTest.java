package io.tidemark.node.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FileWindowTest {
  private static final int FILE_BYTES = FileWindow.MIN_BYTES;
  private static final int FILE_COUNT = 9;
  private static final Duration SLOW = FileWindow.TARGET_LATENCY.plusMillis(1);

  private final FileWindow window = new FileWindow(4L * FILE_BYTES);
  private final AtomicInteger activeFileCount = new AtomicInteger();

  @Test
  void growsWhileEntriesAreFastAndShrinksToOneFile() throws InterruptedException {
    Thread sender =
        Thread.startVirtualThread(
            () -> {
              for (int count = 0; count < FILE_COUNT; count++) {
                window.acquireBytes(FILE_BYTES);
                activeFileCount.incrementAndGet();
              }
            });
    waitForActiveFiles(1);

    for (int expectedCount : new int[] {2, 3, 4, 4}) {
      finishFile(Duration.ZERO);
      waitForActiveFiles(expectedCount);
    }
    for (int expectedCount : new int[] {3, 2, 1, 1}) {
      finishFile(SLOW);
      waitForActiveFiles(expectedCount);
    }
    assertThat(sender.join(Duration.ofMinutes(1))).isTrue();
  }

  @Test
  void emptyWindowAdmitsAFileAboveItsLimit() throws InterruptedException {
    Thread sender = Thread.startVirtualThread(() -> window.acquireBytes(5 * FILE_BYTES));

    assertThat(sender.join(Duration.ofMinutes(1))).isTrue();
  }

  private void finishFile(Duration latency) {
    activeFileCount.decrementAndGet();
    window.releaseBytes(FILE_BYTES, latency);
  }

  private void waitForActiveFiles(int expectedCount) {
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(10))
        .during(Duration.ofMillis(100))
        .until(() -> activeFileCount.get() == expectedCount);
  }
}
