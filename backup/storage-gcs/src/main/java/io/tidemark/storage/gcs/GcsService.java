package io.tidemark.storage.gcs;

import com.google.auth.Retryable;
import com.google.auth.oauth2.GoogleCredentials;
import com.google.common.base.CharMatcher;
import io.tidemark.api.UnavailableException;
import io.tidemark.storage.StorageAccessException;
import io.tidemark.storage.rest.RestRequest;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;

/** The endpoint of the service, and what adds a credential to a request. */
record GcsService(String endpoint, UnaryOperator<RestRequest> signer) {
  private static final String EMULATOR_VARIABLE = "STORAGE_EMULATOR_HOST";
  private static final String SCOPE = "https://www.googleapis.com/auth/devstorage.read_write";

  /** All stores of a process share its access token. */
  private static final UnaryOperator<RestRequest> DEFAULT_SIGNER =
      createSigner(() -> GoogleCredentials.getApplicationDefault());

  interface CredentialsLoader {
    GoogleCredentials loadCredentials() throws IOException;
  }

  /**
   * An emulator gets no credential, as with Google's own clients. An empty variable is refused,
   * because a script that failed to set it must not reach the real service.
   */
  static GcsService readEnvironment(Map<String, String> environment) {
    String host = environment.get(EMULATOR_VARIABLE);
    if (host == null) {
      return new GcsService("https://storage.googleapis.com", DEFAULT_SIGNER);
    }
    if (!host.matches("(https?://)?[A-Za-z0-9.-]+(:\\d{1,5})?/?")) {
      throw new StorageAccessException(EMULATOR_VARIABLE + " must be [http://]HOST[:PORT]", null);
    }
    return new GcsService(
        CharMatcher.is('/').trimTrailingFrom(host.contains("://") ? host : "http://" + host),
        UnaryOperator.identity());
  }

  /** The first request loads the credentials, because that can itself need a request. */
  static UnaryOperator<RestRequest> createSigner(CredentialsLoader loader) {
    var loaded = new AtomicReference<GoogleCredentials>();
    return request -> {
      GoogleCredentials credentials = loaded.get();
      if (credentials == null) {
        credentials = loadCredentials(loader);
        loaded.set(credentials);
      }
      return addToken(request, credentials);
    };
  }

  private static GoogleCredentials loadCredentials(CredentialsLoader loader) {
    try {
      return loader.loadCredentials().createScoped(SCOPE);
    } catch (IOException e) {
      throw new StorageAccessException(
          "cannot load the Application Default Credentials: " + e.getMessage(), e);
    }
  }

  private static RestRequest addToken(RestRequest request, GoogleCredentials credentials) {
    try {
      RestRequest signed = request;
      for (Map.Entry<String, List<String>> header :
          credentials.getRequestMetadata(request.uri()).entrySet()) {
        signed =
            signed.withHeader(
                header.getKey().toLowerCase(Locale.ROOT), String.join(",", header.getValue()));
      }
      return signed;
    } catch (IOException e) {
      String message = "cannot get an access token: " + e.getMessage();
      throw e instanceof Retryable failure && !failure.isRetryable()
          ? new StorageAccessException(message, e)
          : new UnavailableException(message, e);
    }
  }
}
