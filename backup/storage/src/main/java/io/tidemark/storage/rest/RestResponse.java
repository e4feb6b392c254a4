package io.tidemark.storage.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.UnavailableException;
import java.net.http.HttpHeaders;

/** A complete HTTP response. */
public record RestResponse(int statusCode, HttpHeaders headers, byte[] body) {
  public boolean isSuccess() {
    return statusCode / 100 == 2;
  }

  public String getText() {
    return new String(body, UTF_8);
  }

  /** Returns the empty string for a missing header. */
  public String getHeader(String name) {
    return headers.firstValue(name).orElse("");
  }

  /** Throws {@link UnavailableException} if the header is missing. */
  public String requireHeader(String name) {
    return headers
        .firstValue(name)
        .orElseThrow(() -> new UnavailableException("the response has no header " + name));
  }
}
