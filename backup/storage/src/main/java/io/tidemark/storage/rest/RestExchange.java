package io.tidemark.storage.rest;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Bytes;
import io.tidemark.api.UnavailableException;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;

/**
 * One request and its response, which end when no byte of either body has moved for the idle
 * timeout. With a deadline instead, transfers that share a slow link would all miss it.
 */
final class RestExchange {
  /** HTTP/2 would put all transfers on one connection. This client never repeats a write. */
  private static final HttpClient CLIENT =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .executor(Executors.newVirtualThreadPerTaskExecutor())
          .build();

  private final RestRequest request;
  private volatile long progressNanos = System.nanoTime();

  private RestExchange(RestRequest request) {
    this.request = request;
  }

  /** Throws {@link UnavailableException} unless a whole response arrives. */
  static RestResponse sendRequest(RestRequest request, Duration idleTimeout) {
    var exchange = new RestExchange(request);
    var response = new FutureTask<>(exchange::transferBodies);
    Thread.startVirtualThread(response);
    try {
      long remainingNanos;
      while ((remainingNanos = exchange.progressNanos + idleTimeout.toNanos() - System.nanoTime())
          > 0) {
        try {
          return response.get(remainingNanos, NANOSECONDS);
        } catch (TimeoutException _) {
          // The transfer may have made progress meanwhile.
        }
      }
      throw new UnavailableException("no progress for %d ms".formatted(idleTimeout.toMillis()));
    } catch (ExecutionException e) {
      throw new UnavailableException(String.valueOf(e.getCause()), e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("the thread was interrupted", e);
    } finally {
      response.cancel(/* mayInterruptIfRunning= */ true); // The client then closes the connection.
    }
  }

  private RestResponse transferBodies() throws IOException, InterruptedException {
    long bodySize = request.getBodySize();
    var builder =
        HttpRequest.newBuilder(request.uri())
            .method(
                request.method(),
                bodySize == 0
                    ? BodyPublishers.noBody()
                    : BodyPublishers.fromPublisher(
                        BodyPublishers.ofInputStream(this::openBody), bodySize));
    request.headers().forEach(builder::header);
    List<byte[]> chunks = new ArrayList<>();
    HttpResponse<Void> response =
        CLIENT.send(
            builder.build(),
            BodyHandlers.ofByteArrayConsumer(
                chunk -> {
                  progressNanos = System.nanoTime();
                  chunk.ifPresent(chunks::add);
                }));
    return new RestResponse(
        response.statusCode(), response.headers(), Bytes.concat(chunks.toArray(byte[][]::new)));
  }

  private InputStream openBody() {
    List<ByteArrayInputStream> parts =
        request.bodyParts().stream().map(ByteArrayInputStream::new).toList();
    return new FilterInputStream(new SequenceInputStream(Collections.enumeration(parts))) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        progressNanos = System.nanoTime();
        return super.read(buffer, offset, length);
      }
    };
  }
}
