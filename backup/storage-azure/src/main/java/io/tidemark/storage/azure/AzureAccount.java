package io.tidemark.storage.azure;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.tidemark.storage.StorageAccessException;
import io.tidemark.storage.rest.RestRequest;
import java.net.URI;
import java.net.URLDecoder;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The endpoint and the credential of a storage account. No message quotes a setting's value. */
record AzureAccount(String endpoint, UnaryOperator<RestRequest> signer) {
  private static final String CONNECTION_STRING = "AZURE_STORAGE_CONNECTION_STRING";

  /** The standard headers that a Shared Key signature covers after Content-Length, in order. */
  private static final List<String> SIGNED_HEADERS =
      List.of(
          "content-md5",
          "content-type",
          "date",
          "if-modified-since",
          "if-match",
          "if-none-match",
          "if-unmodified-since",
          "range");

  private static final DateTimeFormatter HTTP_DATE =
      DateTimeFormatter.ofPattern("EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);

  /** Reads the variables of the Azure CLI. */
  static AzureAccount readEnvironment(Map<String, String> environment) {
    Map<String, String> settings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    String connectionString = environment.getOrDefault(CONNECTION_STRING, "");
    if (connectionString.isBlank()) {
      settings.put("AccountName", environment.getOrDefault("AZURE_STORAGE_ACCOUNT", ""));
      settings.put("AccountKey", environment.getOrDefault("AZURE_STORAGE_KEY", ""));
      settings.put(
          "SharedAccessSignature", environment.getOrDefault("AZURE_STORAGE_SAS_TOKEN", ""));
    }
    for (String field : Splitter.on(';').trimResults().omitEmptyStrings().split(connectionString)) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(field);
      if (parts.size() != 2) {
        throw createFailure(CONNECTION_STRING + " has a field that is not NAME=VALUE");
      }
      settings.put(parts.getFirst(), parts.getLast());
    }
    settings.values().removeIf(String::isEmpty);
    return new AzureAccount(parseEndpoint(settings), createSigner(settings));
  }

  private static String parseEndpoint(Map<String, String> settings) {
    String endpoint = settings.get("BlobEndpoint");
    if (endpoint == null) {
      endpoint =
          "%s://%s.blob.%s"
              .formatted(
                  settings.getOrDefault("DefaultEndpointsProtocol", "https"),
                  requireAccountName(settings),
                  settings.getOrDefault("EndpointSuffix", "core.windows.net"));
    }
    if (!endpoint.matches("https?://[A-Za-z0-9.-]+(:\\d{1,5})?(/[\\w./-]*)?")) {
      throw createFailure("the endpoint must be https://HOST[:PORT][/PATH], without a query");
    }
    // A secondary region lags, so its reads and listings would miss accepted writes.
    if (endpoint.contains("-secondary.")) {
      throw createFailure("the endpoint is a secondary one, which is only eventually consistent");
    }
    return CharMatcher.is('/').trimTrailingFrom(endpoint);
  }

  private static String requireAccountName(Map<String, String> settings) {
    String name = settings.getOrDefault("AccountName", "");
    if (!name.matches("[a-z0-9]{3,24}")) {
      throw createFailure(
          "the account name is missing, or is not 3 to 24 lower-case letters and digits");
    }
    return name;
  }

  private static UnaryOperator<RestRequest> createSigner(Map<String, String> settings) {
    String token = settings.get("SharedAccessSignature");
    String key = settings.get("AccountKey");
    if ((token == null) == (key == null)) {
      throw createFailure("expected either an account key or a shared access signature");
    }
    if (token != null) {
      if (!token.matches("\\??([\\w.:,=&+/~-]|%\\p{XDigit}{2})++")) {
        throw createFailure("the shared access signature is not a URL query");
      }
      return request -> addQuery(request, CharMatcher.is('?').trimLeadingFrom(token));
    }
    String accountName = requireAccountName(settings);
    HashFunction hmac;
    try {
      hmac = Hashing.hmacSha256(Base64.getDecoder().decode(key));
    } catch (IllegalArgumentException _) {
      throw createFailure("the account key is not base64");
    }
    return request -> signRequest(request, accountName, hmac);
  }

  private static RestRequest addQuery(RestRequest request, String query) {
    URI uri = URI.create(request.uri() + (request.uri().getRawQuery() == null ? "?" : "&") + query);
    return new RestRequest(request.method(), uri, request.headers(), request.bodyParts());
  }

  /** Adds a Shared Key signature. */
  private static RestRequest signRequest(
      RestRequest undated, String accountName, HashFunction hmac) {
    RestRequest request = undated.withHeader("x-ms-date", HTTP_DATE.format(Instant.now()));
    // Content-Encoding and Content-Language are never sent.
    var text = new StringBuilder(request.method()).append("\n\n\n");
    text.append(request.getBodySize() == 0 ? "" : request.getBodySize()).append('\n');
    SIGNED_HEADERS.forEach(
        name -> text.append(request.headers().getOrDefault(name, "")).append('\n'));
    request.headers().entrySet().stream()
        .filter(header -> header.getKey().startsWith("x-ms-"))
        .sorted(Map.Entry.comparingByKey())
        .forEach(header -> text.append(header.getKey() + ":" + header.getValue() + "\n"));
    text.append('/').append(accountName).append(request.uri().getRawPath());
    Map<String, String> parameters = new TreeMap<>();
    Splitter.on('&')
        .omitEmptyStrings()
        .withKeyValueSeparator('=')
        .split(Objects.toString(request.uri().getRawQuery(), ""))
        .forEach(
            (name, value) ->
                parameters.put(name.toLowerCase(Locale.ROOT), URLDecoder.decode(value, UTF_8)));
    parameters.forEach((name, value) -> text.append("\n" + name + ":" + value));
    String signature = Base64.getEncoder().encodeToString(hmac.hashString(text, UTF_8).asBytes());
    return request.withHeader("authorization", "SharedKey " + accountName + ":" + signature);
  }

  private static StorageAccessException createFailure(String problem) {
    return new StorageAccessException(
        "the Azure configuration is unusable: %s; set %s, or AZURE_STORAGE_ACCOUNT with AZURE_STORAGE_KEY or AZURE_STORAGE_SAS_TOKEN"
            .formatted(problem, CONNECTION_STRING),
        null);
  }
}
