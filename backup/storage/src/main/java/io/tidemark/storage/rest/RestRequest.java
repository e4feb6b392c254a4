package io.tidemark.storage.rest;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableMap;
import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import java.net.URI;
import java.util.List;
import java.util.Map;

/**
 * An HTTP request. Its URI and headers can hold secrets, so no message may quote it.
 *
 * @param headers with names in lower case
 * @param bodyParts sent one after another, so that a large object is not copied into an envelope
 */
public record RestRequest(
    String method, URI uri, Map<String, String> headers, List<byte[]> bodyParts) {
  private static final Escaper ESCAPER = new PercentEscaper("-._~", /* plusForSpace= */ false);

  /** Escapes every character that is not unreserved, also {@code /}. */
  public static String escapeText(String text) {
    return ESCAPER.escape(text);
  }

  /** Omits the parameters whose value is empty. */
  public static String formatQuery(Map<String, String> parameters) {
    return parameters.entrySet().stream()
        .filter(parameter -> !parameter.getValue().isEmpty())
        .map(parameter -> parameter.getKey() + "=" + escapeText(parameter.getValue()))
        .collect(joining("&"));
  }

  public RestRequest withHeader(String name, String value) {
    return new RestRequest(
        method,
        uri,
        ImmutableMap.<String, String>builder().putAll(headers).put(name, value).buildKeepingLast(),
        bodyParts);
  }

  public long getBodySize() {
    return bodyParts.stream().mapToLong(part -> part.length).sum();
  }

  @Override
  public String toString() {
    return method + " request";
  }
}
