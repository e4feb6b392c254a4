package io.tidemark.cli.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import io.tidemark.runtime.concurrent.ThreadLostError;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class FatalErrorHandlerTest {
  private final AtomicBoolean hasExited = new AtomicBoolean();
  private final FatalErrorHandler handler = new FatalErrorHandler(() -> hasExited.set(true));

  @Test
  void exitsOnlyIfTheFailedThreadIsEssential() throws InterruptedException {
    Thread.ofVirtual().uncaughtExceptionHandler(handler).start(this::failTask).join();
    assertThat(hasExited).isFalse();

    Runnable essentialTask = ThreadLostError.guardLoop(this::failTask);
    Thread.ofVirtual().uncaughtExceptionHandler(handler).start(essentialTask).join();
    assertThat(hasExited).isTrue();
  }

  @Test
  void exitsIfALibraryLogsThatItCannotCreateAThread() {
    Logger logger = new LoggerContext().getLogger("library");
    handler.start();
    logger.addAppender(handler);

    logger.warn("A task failed", new IllegalStateException());
    assertThat(hasExited).isFalse();

    logger.warn("A task failed", new CompletionException(new OutOfMemoryError("native thread")));
    assertThat(hasExited).isTrue();
  }

  private void failTask() {
    throw new IllegalStateException("injected failure");
  }
}
