package io.tidemark.storage.s3;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.function.Function;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * Aborts a request when no byte of either body has moved for the request's idle timeout. A socket
 * has such a timeout only for reads.
 *
 * <p>A deadline for the whole of a large transfer would not do. When many transfers share a slow
 * link, all of them miss it and start again, so none ever completes.
 */
record IdleTimeoutHttpClient(
    SdkHttpClient delegate, Function<SdkHttpRequest, Duration> idleTimeouts)
    implements SdkHttpClient {
  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    return new WatchedRequest(delegate, request, idleTimeouts.apply(request.httpRequest()));
  }

  @Override
  public String clientName() {
    return delegate.clientName();
  }

  @Override
  public void close() {
    delegate.close();
  }

  private static final class WatchedRequest implements ExecutableHttpRequest {
    private final Duration idleTimeout;
    private final ExecutableHttpRequest request;
    private final Thread watchdog = Thread.ofVirtual().unstarted(this::abortWhenIdle);
    private volatile long progressNanos;
    private volatile boolean isTimedOut;

    WatchedRequest(SdkHttpClient client, HttpExecuteRequest original, Duration idleTimeout) {
      this.idleTimeout = idleTimeout;
      var watched = HttpExecuteRequest.builder().request(original.httpRequest());
      original.metricCollector().ifPresent(watched::metricCollector);
      original
          .contentStreamProvider()
          .<ContentStreamProvider>map(body -> () -> new WatchedStream(body.newStream(), () -> {}))
          .ifPresent(watched::contentStreamProvider);
      request = client.prepareRequest(watched.build());
    }

    @Override
    public HttpExecuteResponse call() throws IOException {
      progressNanos = System.nanoTime();
      watchdog.start();
      AbortableInputStream body = null;
      try {
        HttpExecuteResponse response = request.call();
        progressNanos = System.nanoTime();
        body = response.responseBody().map(this::watchResponseBody).orElse(null);
        return HttpExecuteResponse.builder()
            .response(response.httpResponse())
            .responseBody(body)
            .build();
      } catch (IOException e) {
        throw explainFailure(e);
      } finally {
        if (body == null) {
          watchdog.interrupt();
        }
      }
    }

    @Override
    public void abort() {
      request.abort();
    }

    private AbortableInputStream watchResponseBody(AbortableInputStream body) {
      return AbortableInputStream.create(new WatchedStream(body, watchdog::interrupt), body);
    }

    private void abortWhenIdle() {
      try {
        long remainingNanos;
        while ((remainingNanos = progressNanos + idleTimeout.toNanos() - System.nanoTime()) > 0) {
          NANOSECONDS.sleep(remainingNanos);
        }
        isTimedOut = true;
        request.abort();
      } catch (InterruptedException _) {
        // The request has ended.
      }
    }

    private IOException explainFailure(IOException failure) {
      return isTimedOut
          ? new SocketTimeoutException("no progress for %d ms".formatted(idleTimeout.toMillis()))
          : failure;
    }

    private final class WatchedStream extends FilterInputStream {
      private final Runnable closeListener;

      WatchedStream(InputStream body, Runnable closeListener) {
        super(body);
        this.closeListener = closeListener;
      }

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        try {
          int count = super.read(buffer, offset, length);
          progressNanos = System.nanoTime();
          return count;
        } catch (IOException e) {
          throw explainFailure(e);
        }
      }

      @Override
      public void close() throws IOException {
        try {
          super.close(); // It reads the rest of a response, so it can hang too.
        } finally {
          closeListener.run();
        }
      }
    }
  }
}
