package io.tidemark.testkit.bench;

import io.tidemark.launcher.plan.ProcessSpec;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Reads the Prometheus endpoints of server processes. */
public final class MetricsScraper {
  private static final Duration SCRAPE_TIMEOUT = Duration.ofSeconds(30);

  private MetricsScraper() {}

  /** Sums each sample that starts with {@code prefix}, keyed by the rest of its name and labels. */
  public static Map<String, Double> sumSamples(List<ProcessSpec> processes, String prefix) {
    try (var http = HttpClient.newHttpClient()) {
      List<CompletableFuture<HttpResponse<String>>> responses =
          processes.stream()
              .map(process -> URI.create("http://" + process.getHttpAddress() + "/metrics"))
              .map(uri -> HttpRequest.newBuilder(uri).timeout(SCRAPE_TIMEOUT).build())
              .map(request -> http.sendAsync(request, HttpResponse.BodyHandlers.ofString()))
              .toList();
      return responses.stream()
          .flatMap(response -> response.join().body().lines())
          .filter(line -> line.startsWith(prefix))
          .collect(
              Collectors.toMap(
                  line -> line.substring(prefix.length(), line.lastIndexOf(' ')),
                  line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))),
                  Double::sum));
    }
  }
}
