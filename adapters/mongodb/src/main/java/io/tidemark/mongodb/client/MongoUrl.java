package io.tidemark.mongodb.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoCredential;
import io.grpc.util.CertificateUtils;
import io.tidemark.api.InvalidInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * A connection string without a secret. The password and the private key are in files, which each
 * process reads when it connects.
 */
public final class MongoUrl {
  private static final Pattern URL =
      Pattern.compile("mongodb://(?:([^:@/?]+)@)?([^@/?]+)(?:/([^@?]*))?(?:\\?([^@]*))?");

  private static final List<String> FILE_OPTIONS =
      List.of("passwordFile", "tlsCAFile", "tlsCertificateKeyFile");

  /** The driver's other options can hold a secret, or weaken a guarantee. */
  private static final List<String> DRIVER_OPTIONS =
      List.of(
          "authMechanism",
          "authSource",
          "readPreference",
          "readPreferenceTags",
          "replicaSet",
          "tls");

  private final Map<String, Path> filesByOption = new HashMap<>();
  private final ConnectionString connectionString;
  private final @Nullable String user;
  private final Map<String, String> driverOptions = new HashMap<>();
  private final String database;

  /** No message quotes {@code url}, because a refused one can contain a password. */
  public MongoUrl(String url) {
    Matcher parts = URL.matcher(url);
    if (!parts.matches()) {
      throw new InvalidInputException(
          "expected the URL mongodb://[USER@]HOST:PORT,...[/?OPTION=VALUE&...]. It is stored and printed, so it must not contain a password; put that into a file, and add the option passwordFile=PATH");
    }
    user = parts.group(1) == null ? null : decodeText(parts.group(1));
    database = requireNonNullElse(parts.group(3), "");
    StringJoiner query = new StringJoiner("&", "/?", "");
    for (String option :
        Splitter.on('&').omitEmptyStrings().split(requireNonNullElse(parts.group(4), ""))) {
      String[] fields = option.split("=", 2);
      if (fields.length == 2 && FILE_OPTIONS.contains(fields[0])) {
        filesByOption.put(fields[0], parsePath(fields[0], decodeText(fields[1])));
      } else if (fields.length == 2 && DRIVER_OPTIONS.contains(fields[0])) {
        driverOptions.put(fields[0], decodeText(fields[1]));
        if (!fields[0].startsWith("auth")) {
          query.add(option);
        }
      } else {
        throw new InvalidInputException(
            "the URL has the option '%s'; expected NAME=VALUE with a name of %s or %s"
                .formatted(fields[0], FILE_OPTIONS, DRIVER_OPTIONS));
      }
    }
    try {
      connectionString = new ConnectionString("mongodb://" + parts.group(2) + query);
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException(
          "the URL has an invalid host, port or option. It must not contain a password", e);
    }
    var _ = createSettings();
  }

  private static String decodeText(String text) {
    try {
      return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException(
          "the URL has a '%' that two hexadecimal digits do not follow", e);
    }
  }

  private static Path parsePath(String option, String text) {
    if (!text.startsWith("/")) {
      throw new InvalidInputException("the option %s must be an absolute path".formatted(option));
    }
    return Path.of(text);
  }

  /** Returns the settings for the URL's own hosts. */
  public MongoClientSettings.Builder createSettings() {
    MongoClientSettings.Builder settings =
        MongoClientSettings.builder()
            .applyConnectionString(connectionString)
            .applicationName("tidemark")
            .applyToClusterSettings(cluster -> cluster.serverSelectionTimeout(5, TimeUnit.SECONDS))
            .applyToSocketSettings(socket -> socket.connectTimeout(5, TimeUnit.SECONDS));
    try {
      createCredential().ifPresent(settings::credential);
      if (filesByOption.containsKey("tlsCAFile")
          || filesByOption.containsKey("tlsCertificateKeyFile")) {
        SSLContext context = createTlsContext();
        settings.applyToSslSettings(tls -> tls.enabled(true).context(context));
      }
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new InvalidInputException(
          "cannot use the credentials of the URL, with the files %s: %s"
              .formatted(filesByOption.values(), e),
          e);
    }
    return settings;
  }

  private Optional<MongoCredential> createCredential() throws IOException {
    String mechanism = driverOptions.getOrDefault("authMechanism", "SCRAM-SHA-256");
    if (mechanism.equals(MongoCredential.MONGODB_X509_MECHANISM)) {
      return Optional.of(MongoCredential.createMongoX509Credential());
    }
    if (!mechanism.equals("SCRAM-SHA-256")) {
      throw new InvalidInputException(
          "authMechanism=%s; expected SCRAM-SHA-256 or MONGODB-X509".formatted(mechanism));
    }
    Path passwordFile = filesByOption.get("passwordFile");
    if (user == null && passwordFile == null) {
      return Optional.empty();
    }
    if (user == null || passwordFile == null) {
      throw new InvalidInputException(
          "the URL must have both USER@ and the option passwordFile, or neither");
    }
    return Optional.of(
        MongoCredential.createScramSha256Credential(
            user,
            driverOptions.getOrDefault("authSource", database.isEmpty() ? "admin" : database),
            Files.readString(passwordFile).lines().findFirst().orElse("").toCharArray()));
  }

  private SSLContext createTlsContext() throws IOException, GeneralSecurityException {
    KeyStore authorities = null;
    Path authorityFile = filesByOption.get("tlsCAFile");
    if (authorityFile != null) {
      authorities = createKeyStore();
      for (X509Certificate certificate : readCertificates(authorityFile)) {
        authorities.setCertificateEntry("authority-" + authorities.size(), certificate);
      }
    }
    KeyStore identity = createKeyStore();
    Path identityFile = filesByOption.get("tlsCertificateKeyFile");
    if (identityFile != null) {
      try (InputStream input = Files.newInputStream(identityFile)) {
        identity.setKeyEntry(
            "client",
            CertificateUtils.getPrivateKey(input),
            new char[0],
            readCertificates(identityFile));
      }
    }
    var trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trustManagers.init(authorities);
    var keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keyManagers.init(identity, new char[0]);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
    return context;
  }

  private static KeyStore createKeyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    return store;
  }

  /** Skips the private key of a PEM file, which the JDK's parser refuses. */
  private static X509Certificate[] readCertificates(Path file)
      throws IOException, GeneralSecurityException {
    String certificates =
        Files.readString(file)
            .replaceAll("(?s)-----BEGIN [A-Z ]*PRIVATE KEY-----.*?PRIVATE KEY-----\\s*", "");
    return CertificateUtils.getX509Certificates(
        new ByteArrayInputStream(certificates.getBytes(UTF_8)));
  }
}
