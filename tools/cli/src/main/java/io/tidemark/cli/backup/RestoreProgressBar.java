package io.tidemark.cli.backup;

import io.tidemark.restore.driver.RestoreListener;
import java.io.Console;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;

/** Shows one bar with a time estimate for each stage: redrawn on a terminal, else as log lines. */
final class RestoreProgressBar implements RestoreListener, AutoCloseable {
  private static final int STEP_COUNT = 1000;
  private static final int LINE_WIDTH = 90;
  private static final int LOG_INTERVAL_MILLIS = 5000;

  private final Consumer<String> printLine;
  private @Nullable Stage currentStage;
  private @Nullable ProgressBar bar;
  private String lastLine = "";

  RestoreProgressBar(Consumer<String> printLine) {
    this.printLine = printLine;
  }

  @Override
  public void onProgress(Stage stage, double fraction) {
    if (bar == null || currentStage != stage) {
      if (currentStage != null && currentStage.compareTo(stage) < 0) {
        completeStage();
      }
      close();
      currentStage = stage;
      bar = createBar(stage);
    }
    bar.stepTo(Math.round(fraction * STEP_COUNT));
  }

  @Override
  public void onImagesLoaded(long imageCount) {
    printLine.accept("Ingested %,d images of the snapshot.".formatted(imageCount));
  }

  void completeStage() {
    if (bar != null) {
      bar.stepTo(STEP_COUNT);
    }
  }

  private ProgressBar createBar(Stage stage) {
    ProgressBarBuilder builder =
        new ProgressBarBuilder()
            .setTaskName("%-16s".formatted(stage.name().toLowerCase(Locale.ROOT).replace('_', ' ')))
            .setInitialMax(STEP_COUNT)
            .setStyle(ProgressBarStyle.ASCII);
    if (Optional.ofNullable(System.console()).filter(Console::isTerminal).isEmpty()) {
      builder
          .setUpdateIntervalMillis(LOG_INTERVAL_MILLIS)
          .setConsumer(new DelegatingProgressBarConsumer(this::printChangedLine, LINE_WIDTH));
    }
    return builder.build();
  }

  private synchronized void printChangedLine(String line) {
    if (!line.equals(lastLine)) {
      lastLine = line;
      printLine.accept(line);
    }
  }

  @Override
  public void close() {
    if (bar != null) {
      bar.close();
    }
  }
}
